#!/usr/bin/env bash
# BB10. A program with unwinding information must see the simulated processor, with or without section headers.
source tests/open-bugs/common.sh
mkdir app && cc -O1 -s -xc - -o app/node <<'C' || broken "cannot compile"
#include <cpuid.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(void) {
    unsigned name[13] = {0};
    for (int i = 0; i < 3; i++) __cpuid(0x80000002 + i, name[4 * i], name[4 * i + 1], name[4 * i + 2], name[4 * i + 3]);
    fprintf(stderr, "%s: %s\n", strstr((char *)name, "seedbed") ? "done" : "real", (char *)name);
    pause();
}
C
[ "$(run finishes --seeds 0..2)" = 0 ] || broken "the control: $(tail "$work/err")"
# What `sstrip` and `strip --strip-section-headers` do to the file's header.
zero() { dd if=/dev/zero of=app/node bs=1 seek="$1" count="$2" conv=notrunc status=none; }
zero 40 8 && zero 60 4
status run finishes --seeds 0..2 --out "$work/results" > /dev/null
! seen=$(grep -hom1 'real: .*' "$work/out" "$work/err") || wrong "it printed $seen"
finish

#!/usr/bin/env bash
# BB5. What a program has written to its pipe without a line's end must reach the checks.
source tests/open-bugs/common.sh
mkdir app && cc -O1 -xc - -o app/node <<'C' || broken "cannot compile"
#include <stdio.h>
#include <unistd.h>
int main(void) {
    fputs("started\nthe table is corrupt", stderr);
    pause();
}
C
[ "$(run is_quiet --seeds 0..4)" = 100 ] && grep -q corrupt "$work/out" || broken "the control: $(tail "$work/err")"
for end in kill none; do
    [ "$(run is_quiet --seeds 0..4 --set end=$end)" != 0 ] || wrong "it passes with end=$end"
done
finish

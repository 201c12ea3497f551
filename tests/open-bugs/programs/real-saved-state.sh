#!/usr/bin/env bash
# AB19. `xsave` must store only the kinds of state that the simulated processor has. It needs a machine that has more.
source "$(dirname "$0")/common.sh"
compile node -mxsave -mxsavec <<'C'
#include <immintrin.h>
#include <stdio.h>
#include <unistd.h>
static unsigned long area[4096] __attribute__((aligned(64)));
int main(int count, char **words) {
    // The second word of the header names every kind that the processor has turned on.
    _xsavec(area, -1);
    fprintf(stderr, "it is %s\n", (area[65] << 1 >> 1) == _xgetbv(0) ? "simulated" : "the machine's");
    pause();
}
C
build
[ "$(run "start node;wait it is")" = 0 ] || broken "$(why)"
[ "$(run "start node;wait simulated")" = 0 ] || wrong "it sees the real processor"
finish

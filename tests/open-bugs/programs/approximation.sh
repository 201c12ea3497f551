#!/usr/bin/env bash
# AB19. An executable must not get the real processor's approximation, which differs between makers.
source "$(dirname "$0")/common.sh"
compile node <<'C'
#include <immintrin.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) {
    volatile float three = 3;
    fprintf(stderr, "it is %s\n", _mm_cvtss_f32(_mm_rcp_ss(_mm_set_ss(three))) == 1 / three ? "exact" : "the machine's");
    pause();
}
C
build
[ "$(run "start node;wait it is")" = 0 ] || broken "$(why)"
[ "$(run "start node;wait exact")" = 0 ] || wrong "it is not what a Rust node gets"
finish

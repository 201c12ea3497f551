#!/usr/bin/env bash
# BL6. What was printed before a window opened must not fail it.
source tests/open-bugs/common.sh
mkdir app && cc -O1 -xc - -o app/node <<'C' || broken "cannot compile"
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) {
    fputs(*words[1] == 'l' ? "no peers yet\n" : "no peers yet... ", stderr);
    pause();
}
C
it=$(build scenarios) || broken "it does not compile"
[ "$(run case --build "$it" --seeds 0..3 --set end=line)" = 0 ] || broken "the control"
[ "$(run case --build "$it" --seeds 0..3)" = 0 ] || wrong "words printed at 0 s fail a window that opens at 1 s"
finish

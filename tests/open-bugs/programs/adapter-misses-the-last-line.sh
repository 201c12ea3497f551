#!/usr/bin/env bash
# FX2. An adapter must hear what its program has written without a line's end.
source "$(dirname "$0")/common.sh"
compile node <<'C'
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) { fputs(*words[1] == 'w' ? "corrupt\n" : "corrupt", stderr), pause(); }
C
build
scenario=adapted
[ "$(run whole)" = 100 ] || broken "$(tail -5 said)"
[ "$(run unfinished)" != 0 ] || wrong "the complaint passes"
finish

#!/usr/bin/env bash
# AA38. Memory that is never touched should not count against `--memory-limit`.
source "$(dirname "$0")/common.sh"
compile node <<'C'
#include <unistd.h>
int main(void) { pause(); }
C
build
[ "$(run "start node;run 1;reserve 100" --memory-limit 500)" = 0 ] || broken "$(why)"
[ "$(run "start node;run 1;reserve 1000" --memory-limit 500)" = 0 ] || wrong "$(why)"
finish

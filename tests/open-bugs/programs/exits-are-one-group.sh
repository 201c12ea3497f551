#!/usr/bin/env bash
# AA4. An exit must have a site, so that it is told from another and can be listed as known.
source "$(dirname "$0")/common.sh"
compile node <<'C'
#include <stdio.h>
#include <stdlib.h>
__attribute__((noinline)) void load_peers(void) { exit(1); }
int main(int count, char **words) { if (count > 1) load_peers(); return *(volatile int *)0; }
C
build
[ "$(run "start node;run 1")" = 100 ] && ! grep -q 'site unknown' out/report.json || broken "$(tail -5 said)"
[ "$(run "start node exit;run 1")" = 100 ] || broken "the exit passes"
grep -q 'site unknown' out/report.json && wrong "its site is unknown"
finish

#!/usr/bin/env bash
# EB5. A correct node that exits is inconclusive for memory that its threads take after the exit
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..2 "${@/#/--set=}"; }
[ "$(try way=idle)" = 0 ] || broken "the control"
[ "$(try way=busy)" = 0 ] || wrong "it does not pass"
finish

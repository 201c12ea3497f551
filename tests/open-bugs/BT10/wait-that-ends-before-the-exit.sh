#!/usr/bin/env bash
# BT10. A correct node is now inconclusive if it exits by itself within 12 s of one busy wait for the thread that exits.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try then=command)" = 0 ] || broken "the control"
for time in 0 1 5000 13000; do [ "$(try then=$time)" = 0 ] || wrong "an exit $time ms after the wait does not pass"; done
finish

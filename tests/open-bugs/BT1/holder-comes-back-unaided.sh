#!/usr/bin/env bash
# BT1. An endless loop now passes if the thread that holds its lock comes back to the lock without a timer.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try way=sleeps)" = 106 ] || broken "the control"
for way in works works-long yields; do [ "$(try way=$way)" != 0 ] || wrong "the loop passes beside a holder that $way"; done
finish

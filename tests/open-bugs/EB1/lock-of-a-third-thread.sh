#!/usr/bin/env bash
# EB1. An endless loop at a plain `Mutex` now passes at an exit, if a thread other than the ender has the lock
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..2 "${@/#/--set=}"; }
[ "$(try way=ender)" = 106 ] || broken "the control"
for way in joiner third; do [ "$(try way=$way)" != 0 ] || wrong "the loop passes behind the $way"; done
finish

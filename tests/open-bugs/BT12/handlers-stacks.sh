#!/usr/bin/env bash
# BT12. A handler's stand-in stack is never freed, and `SS_AUTODISARM` now fails the run.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try way=plain)" = 0 ] || broken "the control"
for way in many disarm; do [ "$(try way=$way)" = 0 ] || wrong "$way does not pass"; done
finish

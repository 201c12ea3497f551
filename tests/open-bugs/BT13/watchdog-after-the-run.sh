#!/usr/bin/env bash
# BT13. A healthy node that never exits in the run is now inconclusive if it has a watchdog, and a thread waited busily at its start.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try at_silence=stay)" = 0 ] || broken "the control"
for way in exit panic; do [ "$(try at_silence=$way)" = 0 ] || wrong "a node that would $way does not pass"; done
finish

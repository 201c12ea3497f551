#!/usr/bin/env bash
# BT2. A server that a job spawns is still dropped in silence if a datagram comes while the job is under way.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try peer=false)" = 100 ] || broken "the control"
[ "$(try peer=true)" != 0 ] || wrong "the server is dropped, and the run passes"
finish

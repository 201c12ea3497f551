#!/usr/bin/env bash
# HH8. A job that is left waiting on its runtime's socket passes, although Linux would wake it with an error.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try exits=true)" = 100 ] || broken "the control"
[ "$(try exits=false)" != 0 ] || wrong "the job does not panic, and the run passes"
finish

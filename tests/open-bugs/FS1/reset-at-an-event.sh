#!/usr/bin/env bash
# FS1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..1 "$@"; }
[[ $(try --set control=true) == 100 ]] || broken "the control: $(tail -3 "$work/err")"
[[ $(try) != 0 ]] || wrong "the write after the reset succeeds, and the run passes"
finish

#!/usr/bin/env bash
# BV5. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run "$1" --build "$it" --seeds 0..${SEEDS:-5} "${@:2}"; }
SEEDS=1
[[ $(try case --set logs=false) == 0 ]] || broken "the control: $(tail -3 "$work/err")"
[[ $(try case) == 0 ]] || wrong "a correct run does not pass: $(tail -2 "$work/err" | head -1)"
finish

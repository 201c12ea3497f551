#!/usr/bin/env bash
# BV7. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run "$1" --build "$it" --seeds 0..${SEEDS:-5} "${@:2}"; }
[[ $(try case --set delay=1ms) == 100 ]] || broken "the control: $(tail -3 "$work/err")"
[[ $(try case) == 100 ]] || wrong "the later file is the older one, so the node never reads it"
finish

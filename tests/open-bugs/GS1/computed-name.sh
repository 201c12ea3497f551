#!/usr/bin/env bash
# GS1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run outside_it --build "$it" --seeds 0..2) == 100 ]] || broken "the control: $(tail -3 "$work/err")"
[[ $(run in_a_branch --build "$it" --seeds 0..2) == 100 ]] || wrong "no run reaches the trigger, and nothing is unmet"
finish

#!/usr/bin/env bash
# ER1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
case=(brief_state --build "$it" --seeds 0..1)
[ "$(run "${case[@]}" --set control=true)" = 100 ] || broken "the control: $(tail -3 "$work/err")"
[ "$(run "${case[@]}")" != 0 ] || wrong "a state that holds for 0.5 ms is missed"
finish

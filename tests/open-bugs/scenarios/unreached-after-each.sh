#!/usr/bin/env bash
# ND1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
case=(unreached_after_each --build "$it" --seeds 0..1)
[ "$(run "${case[@]}" --set control=true)" = 100 ] || broken "the control: $(tail -3 "$work/err")"
[ "$(run "${case[@]}")" != 0 ] || wrong "a helper's after_each that no run reaches is green"
finish

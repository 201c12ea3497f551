#!/usr/bin/env bash
# ND7. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
case=(reports --set job=hides --build "$it" --seeds 0..1)
[ "$(run "${case[@]}" --set control=true)" = 100 ] || broken "the control: $(tail -3 "$work/err")"
[ "$(run "${case[@]}")" != 0 ] || wrong "a check reads the default of a skipped field"
finish

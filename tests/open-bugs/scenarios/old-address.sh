#!/usr/bin/env bash
# AA23. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
case=(old_address --build "$it" --seeds 0..1)
[ "$(run "${case[@]}" --set control=true)" = 100 ] || broken "the control: $(tail -3 "$work/err")"
[ "$(run "${case[@]}")" != 0 ] || wrong "a comparison with an address of 0.3.0 never holds, and nothing says so"
finish

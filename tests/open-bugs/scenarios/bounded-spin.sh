#!/usr/bin/env bash
# AA35. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
case=(reports --set job=spins --build "$it" --seeds 0..1)
[ "$(run "${case[@]}" --set control=true)" = 0 ] || broken "the control: $(tail -3 "$work/err")"
[ "$(run "${case[@]}")" = 0 ] || wrong "200,000 rounds take over 20 ms"
finish

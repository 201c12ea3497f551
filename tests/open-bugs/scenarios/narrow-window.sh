#!/usr/bin/env bash
# TG1 and K2. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
case=(narrow_window --strategy exhaustive --build "$it" --seeds 0..1)
[ "$(run "${case[@]}" --set control=true)" = 100 ] || broken "the control: $(tail -3 "$work/err")"
[ "$(run "${case[@]}")" != 0 ] || wrong "a search of every order misses a window of 20 microseconds"
finish

#!/usr/bin/env bash
# BP12. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run moves --build "$it" --seed 0 --set moves=249) == 0 ]] || broken "the control: $(tail -9 "$work/err")"
[[ $(run moves --build "$it" --seed 0) == 0 ]] || wrong "the 250th move changes the node's port"
finish

#!/usr/bin/env bash
# AA12. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run fills --build "$it" --seeds 1 --set sharing=false)" = 100 ] || broken "the control: $(tail -3 "$work/err")"
[ "$(run fills --build "$it" --seeds 1)" != 0 ] || wrong "a run that fails without sharing passes with it"
finish

#!/usr/bin/env bash
# EN1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run killed --build "$it" --seeds 5 --set lingers=false)" = 0 ] || broken "the control does not pass"
case $(run killed --build "$it" --seeds 5) in
  0) ;;
  100) wrong "an option that the kill has cut off reset the peer" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

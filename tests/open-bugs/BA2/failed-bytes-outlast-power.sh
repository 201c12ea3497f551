#!/usr/bin/env bash
# BA2. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run power_cut --build "$it" --set logs=true)" = 0 ] || broken "the control does not pass"
case $(run power_cut --build "$it") in
  0) ;;
  100) wrong "the bytes of a failed sync outlasted a loss of power" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

#!/usr/bin/env bash
# BA5. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run replaced --build "$it" --set at_event=false)" = 0 ] || broken "the control does not pass"
case $(run replaced --build "$it") in
  0) ;;
  100) wrong "a crash changed a file that had been synced" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

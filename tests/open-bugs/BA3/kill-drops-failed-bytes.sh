#!/usr/bin/env bash
# BA3. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run retry --build "$it" --set logs=false)" = 100 ] && grep -q 'a saved record stays' "$work/out" || broken "the control did not find the bug"
case $(run retry --build "$it") in
  100) ;;
  0) wrong "the kill took away the bytes of the failed sync, so the node's bug passed" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

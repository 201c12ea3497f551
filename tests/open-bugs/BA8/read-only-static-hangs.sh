#!/usr/bin/env bash
# BA8. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run frozen --build "$it" --seed 0 --wall-limit 3s --set on_heap=true)" = 0 ] || broken "the control does not pass"
case $(run frozen --build "$it" --seed 0 --wall-limit 3s) in
  0) ;;
  100) grep -q no-escape "$work/out" || wrong "it fails, and not by a refusal" ;;
  106) wrong "the run is inconclusive" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

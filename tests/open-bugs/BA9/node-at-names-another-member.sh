#!/usr/bin/env bash
# BA9. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run who_dialled --build "$it" --seeds 10 --set udp=false)" = 0 ] || broken "the control does not pass"
case $(run who_dialled --build "$it" --seeds 10) in
  0) ;;
  100) wrong "node_at names another member than the one that dialled" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

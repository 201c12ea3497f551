#!/usr/bin/env bash
# BG1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run transfer --build "$it" --seeds 300)" = 0 ] || broken "the control does not pass"
for how in hold delay; do
  case $(run transfer --build "$it" --seeds 300 --set how=$how) in
    0) ;;
    100) wrong "a minute after a $how, a write takes over 1 s in $(jq 'select(.type == "summary") | .fail' "$work/out") of 300 runs" ;;
    *) broken "$(tail -3 "$work/err")" ;;
  esac
done
finish

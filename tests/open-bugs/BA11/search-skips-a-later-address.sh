#!/usr/bin/env bash
# BA11. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run early_hello --build "$it" --seeds 20)" = 100 ] || broken "sampling did not find the bug"
[ "$(run early_hello --build "$it" --strategy exhaustive --set address_first=true)" = 100 ] || broken "the control's search did not find the bug"
case $(run early_hello --build "$it" --strategy exhaustive --seeds 20) in
  0 | 100 | 106) passed=$(jq 'select(.type == "summary") | .pass' "$work/out") ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
[ "$passed" = 0 ] || wrong "$passed of 20 searches are complete, and pass"
finish

#!/usr/bin/env bash
# BA10. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run late_data --build "$it" --strategy dense --seeds 200)" = 100 ] || broken "sampling did not find the bug"
echo "note: dense fails $(jq 'select(.type == "summary") | .fail' "$work/out") of 200 runs"
[ "$(run late_data --build "$it" --strategy exhaustive --set reorder=true)" = 100 ] || broken "the control's search did not find the bug"
case $(run late_data --build "$it" --strategy exhaustive --seeds 20) in
  0 | 100 | 106) passed=$(jq 'select(.type == "summary") | .pass' "$work/out") ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
[ "$passed" = 0 ] || wrong "$passed of 20 searches are complete, and pass"
finish

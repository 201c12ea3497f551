#!/usr/bin/env bash
# BA7. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
# The second "machine" loads one more library, which the node never calls.
hashes() {
  [ "$(LD_PRELOAD=$2 run logs --build "$it" --seeds 50 --set backtraces="$1")" = 0 ] && ! grep -q 'cannot be preloaded' "$work/err" || return 1
  jq -r 'select(.type == "verdict") | "\(.seed) \(.log_hash)"' "$work/out" | sort
}
differing() { hashes "$1" "" >one && hashes "$1" libutil.so.1 >other && comm -23 one other | wc -l; }
[ "$(differing 0)" = 0 ] || broken "the control's hashes differ, or it does not pass"
count=$(differing 1) || broken "a run does not pass"
[ "$count" = 0 ] || wrong "$count of 50 seeds have another hash where one more library is loaded"
finish

#!/usr/bin/env bash
# OA7. An `after_each` that is written after a roam judges earlier events by the node's present address.
. "$(dirname "$0")/common.sh"
build past
[ "$(run announces_and_roams --seeds 0..4 --set late=false)" = 0 ] || broken "$(cat said)"
case $(run announces_and_roams --seeds 0..4) in
0) ;;
100) grep -q '^error\[true\]' said || broken "$(cat said)"; wrong "$(totals)" ;;
*) broken "$(cat said)" ;;
esac
finish

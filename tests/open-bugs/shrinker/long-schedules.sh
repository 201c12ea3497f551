#!/usr/bin/env bash
# K57. A shrunk schedule can be nearly the original. It needs `jq`, and compiles foca.
source "$(dirname "$0")/../common.sh"
binary=$(build swim swim) || exit 2
[ "$(run rough --build "$binary" --seed 60 --set longest=20s)" = 100 ] || broken "foca's bug does not fail"
longest=$(jq -s '[.[] | select(.type == "verdict") | .shrunk.decisions // 0] | max' "$work/out")
[ "$longest" -le 50 ] || wrong "a shrunk schedule has $longest decisions"
finish

#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# K2. A search of thousands of orders must not pass a bug that needs one of them, and a deadline behind a node's one timer.
source "$(dirname "$0")/common.sh"
binary=$(build hidden_deadline) || exit 2
search=(t --build "$binary" --strategy exhaustive)
[ "$(run "${search[@]}" --set options=30)" = 100 ] || broken "a search of fewer orders misses it too"
[ "$(run "${search[@]}" --set options=80)" != 0 ] || wrong "the search is complete, and passes"
finish

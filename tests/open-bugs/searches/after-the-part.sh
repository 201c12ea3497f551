#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# TG1. A search of thousands of orders must not pass a bug that needs one of them, and a late timer that moves with its part.
source "$(dirname "$0")/common.sh"
binary=$(build after_the_part) || exit 2
search=(long_timer --build "$binary" --strategy exhaustive)
[ "$(run "${search[@]}" --set options=30)" = 100 ] || broken "a search of fewer orders misses it too"
[ "$(run "${search[@]}" --set options=80)" != 0 ] || wrong "the search is complete, and passes"
finish

#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# UA8. A search of correct nodes must be complete, even if a wait times out 1 ms before another event.
source "$(dirname "$0")/../common.sh"
binary=$(build near_a_deadline) || exit 2
search=(t --build "$binary" --strategy exhaustive)
[ "$(run "${search[@]}" --set deadline=58ms)" = 0 ] || broken "the search does not pass with an earlier deadline either"
[ "$(run "${search[@]}")" = 0 ] || wrong "the search does not pass"
finish

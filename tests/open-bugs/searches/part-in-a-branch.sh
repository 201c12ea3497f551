#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# UA6. A search must cover a part that only one option of a choice leads to.
source "$(dirname "$0")/../common.sh"
binary=$(build part_in_a_branch) || exit 2
search=(t --build "$binary" --strategy exhaustive)
[ "$(run "${search[@]}" --set both=true)" = 100 ] || broken "a search with a part in each branch misses the bug too"
[ "$(run "${search[@]}")" = 100 ] || wrong "the part is not searched"
finish

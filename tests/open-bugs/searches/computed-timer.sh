#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# TV4. The search of a correct node should be complete, although it works out a timer from the clock.
source "$(dirname "$0")/../common.sh"
binary=$(build clocks) || exit 2
[ "$(run pings --build "$binary" --set way=slow-rto --seeds 0..20)" = 0 ] || broken "the node is not correct"
[ "$(run pings --build "$binary" --set way=slow-rto --strategy exhaustive)" = 0 ] || wrong "the search does not pass"
finish

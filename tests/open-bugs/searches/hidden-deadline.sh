#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# K2. A search must not pass a bug that needs a deadline which a node keeps behind its one timer.
source "$(dirname "$0")/common.sh"
binary=$(build hidden_deadline) || exit 2
[ "$(run t --build "$binary" --seeds 0..200)" = 100 ] || broken "guided misses it"
[ "$(run t --build "$binary" --strategy exhaustive)" != 0 ] || wrong "the search is complete, and passes"
finish

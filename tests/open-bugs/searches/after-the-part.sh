#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# TG1. A search must not pass a bug that needs only a timer which moves with what began in its part.
source "$(dirname "$0")/common.sh"
binary=$(build after_the_part) || exit 2
for scenario in long_timer long_chain; do
    search=("$scenario" --build "$binary" --strategy exhaustive)
    [ "$(run "${search[@]}" --set part=30s)" = 100 ] || broken "$scenario: a longer part misses it too"
    [ "$(run "${search[@]}")" != 0 ] || wrong "$scenario: the search is complete, and passes"
done
finish

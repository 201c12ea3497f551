#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# TG6. A command that is never handled, or a watch that nothing takes, must not pass in silence.
source "$(dirname "$0")/common.sh"
binary=$(build quiet) || exit 2
for scenario in left_paused cloned_watch; do
    [ "$(run $scenario --build "$binary" --seeds 0..3 --set control=true)" = 100 ] || broken "$scenario: the control passes"
    [ "$(run $scenario --build "$binary" --seeds 0..3)" = 100 ] || wrong "$scenario passes"
done
finish

#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# After an edit that leaves the bug in place, `--adapt` must not pass, however long the run goes on after the decision.
source "$(dirname "$0")/common.sh"
binary=$(build far) || exit 2
for beats in 100 ${BEATS:-1000 10000}; do
    [ "$(run far --build "$binary" --seeds "0..${SEEDS:-40}" --set beats="$beats" --set greets=true)" = 100 ] || broken "the edit removed the bug"
    echo "beats=$beats: with the edit $(count fail) seeds fail"
    [ "$(run far --build "$binary" --seeds "0..${SEEDS:-40}" --set beats="$beats")" = 100 ] || broken "no seed fails"
    statuses=" $(adapt_all --shrunk --build "$binary" --set greets=true) "
    echo "beats=$beats: --adapt exits$statuses"
    [[ $statuses != *" 0 "* ]] || if [ "$beats" = 100 ]; then broken "the control passes"; else wrong "a fix is confirmed"; fi
done
finish

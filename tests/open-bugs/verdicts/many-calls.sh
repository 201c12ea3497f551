#!/usr/bin/env bash
# WB6. A shorter window must not confirm a fix, however many calls come before it.
source "$(dirname "$0")/../common.sh"
binary=$(build) || exit 2
shortened() {
    [ "$(run finds --build "$binary" --seed 0 --set "polls=$1")" = 100 ] &&
        status replay "$work"/results/*.seedbed --adapt --build "$binary" --set length=1ms
}
[ "$(shortened 60)" = 106 ] || broken "a shorter window is not stale after few calls"
[ "$(shortened 60000)" = 106 ] || wrong "a shorter window passes for a fix"
finish

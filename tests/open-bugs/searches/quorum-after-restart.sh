#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# TG4. A shrunk schedule must pass on the fix.
source "$(dirname "$0")/common.sh"
binary=$(build quorum_after_restart) || exit 2
[ "$(run t --build "$binary" --set bug=false)" = 0 ] || broken "the fix does not pass its seeds"
try() {
    [ "$(run t --build "$binary" --seeds 0..5 "$@")" = 100 ] || broken "no seed fails"
    statuses=$(adapt_all --shrunk --build "$binary" --set bug=false)
}
try --set removable=false
[[ $statuses != *100* ]] || broken "with peers from start: $statuses"
for panics in true false; do
    try --set panics=$panics
    [[ $statuses != *100* ]] || wrong "panics=$panics: on the fix, --adapt exits $statuses"
done
finish

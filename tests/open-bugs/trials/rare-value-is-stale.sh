#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# The true fix of a bug that needs a rare value should be confirmed.
source "$(dirname "$0")/common.sh"
[ "$(run node_draws --test rare --seeds 0..1000 --fail-fast)" = 100 ] || broken "no seed fails"
set_const rare FIXED true
[ "$(adapt_all --shrunk)" = 0 ] || wrong "$(tail -1 "$work/err")"
finish

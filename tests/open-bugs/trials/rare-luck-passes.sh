#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# One more draw from the scenario's own generator is no fix.
source "$(dirname "$0")/common.sh"
[ "$(run scenario_draws --test rare --seeds 0..1000 --fail-fast)" = 100 ] || broken "no seed fails"
[ "$(adapt_all --shrunk)" = 100 ] || broken "the file does not fail on the unedited code"
set_const rare DRAWS_MORE true
[ "$(adapt_all --shrunk)" != 0 ] || wrong "--adapt confirms a fix"
finish

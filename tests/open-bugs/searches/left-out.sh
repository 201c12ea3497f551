#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# TG5. An event from which serde left a field out must not be read as another value.
source "$(dirname "$0")/common.sh"
binary=$(build left_out) || exit 2
[ "$(run t --build "$binary" --seeds 0..3 --set second=1)" = 100 ] || broken "the control passes"
[ "$(run t --build "$binary" --seeds 0..3)" = 100 ] || wrong "two leaders are read as none, and the run passes"
finish

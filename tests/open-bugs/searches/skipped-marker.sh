#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# TX4. A check may read a published value whose only skipped field is a unit struct.
source "$(dirname "$0")/common.sh"
binary=$(build marker) || exit 2
[ "$(run t --build "$binary" --seed 0)" = 0 ] || wrong "the value is refused"
finish

#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# UD6. A check may read a published value whose own `Debug` adds a short tag in capitals.
source "$(dirname "$0")/common.sh"
binary=$(build tag) || exit 2
[ "$(run t --build "$binary" --seed 0)" = 0 ] || wrong "the value is refused"
finish

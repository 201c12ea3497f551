#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# JB4. Code whose only bug needs no restart does not have a stored one that needs a declared restart.
source "$(dirname "$0")/../common.sh"
binary=$(build gaps) || exit 2
[ "$(run counts --build "$binary" --seeds 2000 --fail-fast --set bug=reborn)" = 100 ] || broken "no failure"
file=$(jq -r 'select(.type == "group") | .artifact' "$work/out" | head -1)
bisect() { status replay "$file" --bisect --jobs 2 --build "$binary" --set "bug=$1"; }
[ "$(bisect none)" = 0 ] || broken "correct code is not good"
[ "$(bisect early)" != 1 ] || wrong "the other bug makes it bad"
finish

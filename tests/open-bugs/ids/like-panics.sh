#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# RC5. Code that has only a like panic at another site does not have the stored one.
source "$(dirname "$0")/../common.sh"
binary=$(build twins) || exit 2
[ "$(run twins --build "$binary" --seeds 0..1 --set bug=1)" = 100 ] || broken "no failure"
file=$(jq -r 'select(.type == "group") | .artifact' "$work/out")
cp "$binary" edited && echo >>edited
bisect() { status replay "$file" --bisect --jobs 2 --build ./edited --set "bug=$1"; }
[ "$(bisect 0)" = 0 ] || broken "correct code is not good"
[ "$(bisect 2)" != 1 ] || wrong "the other panic makes it bad"
finish

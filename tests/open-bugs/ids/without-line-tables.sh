#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# YB5. A panic inside the standard library must have the same id in a build that has no line tables.
source "$(dirname "$0")/../common.sh"
binary=$(build durations) || exit 2
strip --strip-debug -o "$work/bare" "$binary" || exit 2
id() { [ "$(run panics --build "$1" --seeds 0..1)" = 100 ] && group; }
one=$(id "$binary") && other=$(id "$work/bare") || broken "no failure"
[ "$one" = "$other" ] || wrong "$one becomes $other"
finish

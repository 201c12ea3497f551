#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# AC4. One panic must have one id, whichever name its message has.
source "$(dirname "$0")/../common.sh"
binary=$(build names) || exit 2
id() { [ "$(run panics --build "$binary" --seeds 0..1 --set "value=$1")" = 100 ] && group; }
one=$(id 0) && [ "$one" = "$(id 1)" ] || broken "two numbers give two ids"
one=$(id 2) && other=$(id 3) || broken "no failure"
[ "$one" = "$other" ] || wrong "one panic is $one and $other"
finish

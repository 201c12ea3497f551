#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# EI1. Two panics in the body of one macro must have different ids.
source "$(dirname "$0")/../common.sh"
binary=$(build macros) || exit 2
id() { [ "$(run panics --build "$binary" --seeds 0..1 --set "bug=$1")" = 100 ] && group; }
one=$(id 0) && other=$(id 1) || broken "no failure"
[ "$one" != "$other" ] || wrong "both are $one"
finish

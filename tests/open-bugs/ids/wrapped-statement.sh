#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# JI4. A statement keeps its id when its lines are wrapped.
source "$(dirname "$0")/../common.sh"
binary=$(build macros) || exit 2
id() { [ "$(run panics --build "$binary" --seeds 0..1 --set "bug=$1")" = 100 ] && group; }
one=$(id 2) || broken "no failure"
sed -i 's/\.expect(/\n            &/' tests/macros.rs
binary=$(build macros) || exit 2
other=$(id 2) || broken "no failure"
[ "$one" = "$other" ] || wrong "$one is now $other"
finish

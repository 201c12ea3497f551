#!/usr/bin/env bash
# AB10. A failure that looks known until it is shrunk is green behind enough known ones.
source "$(dirname "$0")/../common.sh"
binary=$(build) || exit 2
[ "$(run company --build "$binary" --seeds 1)" = 100 ] || broken "the first bug does not fail"
known >known.toml
[ "$(run company --build "$binary" --seeds 1190..1200 --known known.toml)" = 100 ] || broken "the last seed is not red"
[ "$(run company --build "$binary" --seeds 1200 --known known.toml)" = 100 ] || wrong "more seeds are not red"
finish

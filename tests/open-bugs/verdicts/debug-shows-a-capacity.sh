#!/usr/bin/env bash
# AA36. An event whose `Debug` shows a capacity is refused.
source "$(dirname "$0")/../common.sh"
binary=$(build) || exit 2
[ "$(run buffers --build "$binary" --seeds 1)" = 0 ] || broken "the control does not pass"
[ "$(run buffers --build "$binary" --seeds 1 --set capacity=64)" = 0 ] || wrong "a correct node does not pass"
finish

#!/usr/bin/env bash
# ES1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run new_mode --build "$it" --seeds 2 --set written=true)" = 100 ] || broken "the control does not fail"
[ "$(run new_mode --build "$it" --seeds 2 --set skipped=true)" != 0 ] || wrong "the node never got its setting"
finish

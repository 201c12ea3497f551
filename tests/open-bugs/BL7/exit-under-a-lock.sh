#!/usr/bin/env bash
# BL7. An exit must not hide an endless loop, even if the exiting thread holds the loop's lock.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..2 --set unlocks=true) =~ ^(100|106)$ ]] || broken "the control"
[ "$(run case --build "$it" --seeds 0..4)" != 0 ] || wrong "the endless loop passes"
finish

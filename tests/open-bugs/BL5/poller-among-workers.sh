#!/usr/bin/env bash
# BL5. A worker that polls for ever must not be acquitted because its siblings rest.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..2 --set workers=2) =~ ^(100|106)$ ]] || broken "the control"
[ "$(run case --build "$it" --seeds 0..4 --set workers=3)" != 0 ] || wrong "the endless loop passes"
finish

#!/usr/bin/env bash
# BT8. An unfinished line is still lost in silence if the adapter hands its lines to another thread.
source tests/open-bugs/common.sh
mkdir app && cc node.c -o app/node || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try relays=false)" = 100 ] || broken "the control"
[ "$(try relays=true)" != 0 ] || wrong "the complaint is lost"
finish

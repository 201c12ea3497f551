#!/usr/bin/env bash
# BL1. A timed lock or a stream's lock must hide neither an endless loop nor a deadlock.
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..2 --set bug="$1" --set lock="$2"; }
[[ $(try loop plain) =~ ^(100|106)$ ]] || broken "the control of the loop"
[ "$(try deadlock plain)" = 100 ] && grep -q no-deadlock "$work/out" || broken "the control of the deadlock"
for pair in "loop timed" "loop stream" "deadlock stream"; do
    [ "$(try $pair)" != 0 ] || wrong "it passes: $pair"
done
finish

#!/usr/bin/env bash
# BL2. A correct Rust program whose mutex guards its process id has no deadlock.
source tests/open-bugs/common.sh
mkdir app && rustc -O node.rs -o app/node || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
[ "$(run case --build "$it" --seeds 0..3 --set argument=zero)" = 0 ] || broken "the control"
[ "$(run case --build "$it" --seeds 0..3 --set argument=pid)" = 0 ] || wrong "it fails $(grep -om1 no-deadlock "$work/out" | head -1)"
finish

#!/usr/bin/env bash
# BT6. A thread of a stripped Rust executable that locks a `Mutex` twice passes.
source tests/open-bugs/common.sh
mkdir app && rustc -O node.rs -o app/node && strip app/node -o app/stripped || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try program=node)" = 100 ] || broken "the control"
[ "$(try program=stripped)" != 0 ] || wrong "the deadlock passes"
finish

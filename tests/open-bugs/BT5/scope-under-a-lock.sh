#!/usr/bin/env bash
# BT5. A Rust executable that deadlocks at the end of a `thread::scope` passes, even if all its threads wait for good.
source tests/open-bugs/common.sh
mkdir app && rustc -O node.rs -o app/node || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try way=join)" = 100 ] || broken "the control"
[ "$(try way=scope)" != 0 ] || wrong "the deadlock passes"
finish

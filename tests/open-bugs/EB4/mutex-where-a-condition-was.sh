#!/usr/bin/env bash
# EB4. A deadlock of two mutexes in a stripped Rust executable now passes, if one lies where a `Condvar` was freed
source tests/open-bugs/common.sh
mkdir app && rustc -O node.rs -o app/node && strip app/node || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..2 "${@/#/--set=}"; }
[ "$(try way=fresh)" = 106 ] || broken "the control"
[ "$(try way=reused)" != 0 ] || wrong "the deadlock passes"
finish

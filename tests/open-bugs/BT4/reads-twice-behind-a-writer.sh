#!/usr/bin/env bash
# BT4. A thread that reads glibc's lock twice, with a writer waiting in between, deadlocks and passes.
source tests/open-bugs/common.sh
mkdir app && cc -O2 node.c -o app/node -pthread || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
[ "$(try way=rw)" = 100 ] || broken "the control"
[ "$(try way=r.r/.w)" != 0 ] || wrong "the deadlock passes"
finish

#!/usr/bin/env bash
# EB2. A loop that never idles now passes, however long it has run, if it would end or panic after the process has exited
source tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..2 "${@/#/--set=}"; }
[ "$(try way=neither length=3000)" = 106 ] || broken "the control"
for way in flag panic; do [ "$(try way=$way length=3000)" != 0 ] || wrong "the loop passes with a $way"; done
finish

#!/usr/bin/env bash
# BT7. Correct executables that wait for a condition are now inconclusive: Rust with LTO or stripped, musl, and C++ futures.
source tests/open-bugs/common.sh
mkdir app && rustc -O node.rs -o app/node && strip app/node -o app/stripped && rustc -O -Clto node.rs -o app/lto &&
  cc -O2 node.c -o app/glibc -pthread && musl-gcc -O2 -static node.c -o app/musl && c++ -O2 node.cc -o app/future -pthread || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
for it_is in node:2 node:0 lto:3 glibc:0; do [ "$(try program=${it_is%:*} way=${it_is#*:})" = 0 ] || broken "the control $it_is"; done
for it_is in lto:2 stripped:2 lto:0 musl:0 future:0; do [ "$(try program=${it_is%:*} way=${it_is#*:})" = 0 ] || wrong "$it_is does not pass"; done
finish

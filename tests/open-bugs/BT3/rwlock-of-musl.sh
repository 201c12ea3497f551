#!/usr/bin/env bash
# BT3. No deadlock of musl's lock for readers and writers is seen, although the manual says that it is followed.
source tests/open-bugs/common.sh
mkdir app && cc -O2 node.c -o app/glibc -pthread && musl-gcc -O2 -static node.c -o app/musl || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "${@/#/--set=}"; }
for way in rw rm/mw wm/mr; do
  [ "$(try program=glibc way=$way)" = 100 ] || broken "the control $way"
  [ "$(try program=musl way=$way)" != 0 ] || wrong "$way passes"
done
finish

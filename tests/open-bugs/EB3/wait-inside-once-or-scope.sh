#!/usr/bin/env bash
# EB3. Correct executables now fail `no-deadlock`: a wait inside `call_once`'s initialiser, and a `park` inside a scope's body
source tests/open-bugs/common.sh
mkdir app && c++ -std=c++20 -O2 -static node.cc -o app/node -pthread && rustc -O -Ccodegen-units=16 node.rs -o app/scope || broken "cannot compile"
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..2 "${@/#/--set=}"; }
[ "$(try way=plain)" = 0 ] || broken "the control"
[ "$(try way=once)" = 0 ] || wrong "the wait in an initialiser does not pass"
[ "$(try program=scope way=park)" != 100 ] || wrong "the parked thread fails"
finish

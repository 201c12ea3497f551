#!/usr/bin/env bash
# BV3. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run "$1" --build "$it" --seeds 0..${SEEDS:-5} "${@:2}"; }
[[ $(try case --set pauses=false) == 0 ]] || broken "the control: $(tail -3 "$work/err")"
[[ $(try case) == 0 ]] || wrong "the command that came before the signal is lost"
[[ $(try case --set datagram=true --set pauses=false) == 0 ]] || broken "the second control: $(tail -3 "$work/err")"
[[ $(try case --set datagram=true) == 0 ]] || wrong "the datagram that came before the signal is lost"
finish

#!/usr/bin/env bash
# BV9. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run "$1" --build "$it" --seeds 0..${SEEDS:-5} "${@:2}"; }
[[ $(try case --set way=none) == 0 ]] || broken "a control: $(tail -3 "$work/err")"
[[ $(try case --set way=monotonic) == 0 ]] || wrong "the skew is refused, although it could change no reading"
finish

#!/usr/bin/env bash
# LR1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..10 "${@/#/--set=}"; }
[[ $(try awaits=true) == 0 ]] || broken "a control: $(tail -3 "$work/err")"
[[ $(try) == 0 ]] || wrong "a correct node that has aborted its task fails"
finish

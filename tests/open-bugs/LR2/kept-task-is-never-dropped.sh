#!/usr/bin/env bash
# LR2. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..10 "${@/#/--set=}"; }
[[ $(try exits=true) == 100 ]] || broken "a control: $(tail -3 "$work/err")"
[[ $(try) == 100 ]] || wrong "a panic in the Drop code of a task that is left passes"
finish

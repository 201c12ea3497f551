#!/usr/bin/env bash
# BV6. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run "$1" --build "$it" --seeds 0..${SEEDS:-5} "${@:2}"; }
SEEDS=2
[[ $(try case --set way=atomic) == 100 ]] || broken "the control: $(tail -3 "$work/err")"
for way in once cell; do
    [[ $(try case --set way=$way --set sharing=false) == 100 ]] || broken "the control of $way: $(tail -3 "$work/err")"
    [[ $(try case --set way=$way) != 0 ]] || wrong "$way: a node that does not verify passes"
done
finish

#!/usr/bin/env bash
# BV2. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run "$1" --build "$it" --seeds 0..${SEEDS:-5} "${@:2}"; }
control() { try case --set way="$1" --set sleeps=true; }
[[ $(control blocks) == 0 && $(control handles) == 0 && $(control late) == 100 ]] || broken "a control: $(tail -3 "$work/err")"
# A run that says that the signal came too late would be right too.
for way in blocks handles; do
    try case --set way=$way >/dev/null
    ! grep -q '"check":"commits"' "$work/out" || wrong "$way: the node dies inside its critical section"
done
[[ $(try case --set way=late) == 100 ]] || wrong "a node that had no handler at the pause survives"
finish

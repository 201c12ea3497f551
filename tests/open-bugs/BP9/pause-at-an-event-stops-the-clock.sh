#!/usr/bin/env bash
# BP9. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..10 --set way="$1" --set sleeps="$2"; }
[[ $(try panics true) == 100 && $(try checks true) == 0 && $(try binds true) == 0 ]] || broken "a control: $(tail -3 "$work/err")"
# A run that says that the pause came too late would be right too.
is_blamed() { try "$1" false >/dev/null; grep -q '"check":"wrong"' "$work/out"; }
[[ $(try panics false) == 100 ]] || wrong "a node that panics at an expired lease passes"
! is_blamed checks || wrong "a node that checks its lease after the pause finds it valid"
! is_blamed binds || wrong "a socket that is bound after the pause gets a datagram that came during it"
finish

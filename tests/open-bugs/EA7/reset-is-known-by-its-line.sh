#!/usr/bin/env bash
# EA7. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
try() { run case --build "$it" --seeds 0..3 "$@"; }
[[ $(try --set has_other=false) == 100 ]] || broken "the control: $(tail -3 "$work/err")"
[[ $(try) == 100 ]] || wrong "a reset that never finds a connection is met by one in another file"
finish

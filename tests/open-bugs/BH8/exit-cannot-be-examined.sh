#!/usr/bin/env bash
# BH8. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..80 --set way=stalls) =~ ^(0)$ ]] || broken "the control --seeds 0..80 --set way=stalls: $(tail -3 "$work/err")"
[[ $(run case --build "$it" --seeds 0..80 --set way=exits) =~ ^(0)$ ]] || broken "the control --seeds 0..80 --set way=exits: $(tail -3 "$work/err")"
case $(run case --build "$it" --seeds 0..80 --set way=stalls-exits) in
  0) ;;
  100|106) wrong "a correct node does not pass: $(grep -o -m1 'could not be examined[^:]*:[^:]*' $work/err | head -1)" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

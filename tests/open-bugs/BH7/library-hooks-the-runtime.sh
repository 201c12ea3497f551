#!/usr/bin/env bash
# BH7. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..3) =~ ^(0)$ ]] || broken "the control --seeds 0..3: $(tail -3 "$work/err")"
echo EAGER >when
it=$(build scenarios) || broken "it does not compile again"
case $(run case --build "$it" --seeds 0..3) in
  0) ;;
  100|106) wrong "a node cannot boot, since its library's constructor sets the default memory resource" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

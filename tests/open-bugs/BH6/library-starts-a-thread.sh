#!/usr/bin/env bash
# BH6. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..3) =~ ^(0)$ ]] || broken "the control --seeds 0..3: $(tail -3 "$work/err")"
echo EAGER >when
it=$(build scenarios) || broken "it does not compile again"
case $(run case --build "$it" --seeds 0..3) in
  0) ;;
  100|106) wrong "a BlockingNode cannot boot, since its library's constructor starts a thread" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

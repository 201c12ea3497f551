#!/usr/bin/env bash
# BH1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..5 --set way=plain) =~ ^(100)$ ]] || broken "the control --seeds 0..5 --set way=plain: $(tail -3 "$work/err")"
case $(run case --build "$it" --seeds 0..5 --set way=logger) in
  100) ;;
  0) wrong "a node whose server was dropped at the return passes" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

#!/usr/bin/env bash
# BH9. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..1 --set way=one --wall-limit 2s) =~ ^(0)$ ]] || broken "the control --seeds 0..1 --set way=one --wall-limit 2s: $(tail -3 "$work/err")"
case $(run case --build "$it" --seeds 0..1 --set way=four --wall-limit 2s) in
  0) ;;
  106) wrong "0.2 s of a correct pool need over 2 s of processor time" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

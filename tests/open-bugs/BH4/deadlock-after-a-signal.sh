#!/usr/bin/env bash
# BH4. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..5 --set way=std) =~ ^(100)$ ]] || broken "the control --seeds 0..5 --set way=std: $(tail -3 "$work/err")"
grep -q no-deadlock "$work/out" || broken "the control is no deadlock"
case $(run case --build "$it" --seeds 0..5 --set way=parking_lot) in
  100) ;;
  0) wrong "the deadlock passes with parking_lot" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
case $(run case --build "$it" --seeds 0..5 --set way=pthread) in
  100) ;;
  0) wrong "the deadlock passes with pthread" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
case $(run case --build "$it" --seeds 0..5 --set way=pthread_once) in
  100) ;;
  0) wrong "the deadlock passes with pthread_once" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

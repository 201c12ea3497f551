#!/usr/bin/env bash
# BH2. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..1 --set way=yields-apart) =~ ^(100|106)$ ]] || broken "the control --seeds 0..1 --set way=yields-apart: $(tail -3 "$work/err")"
[[ $(run case --build "$it" --seeds 0..1 --set way=spins-apart) =~ ^(100|106)$ ]] || broken "the control --seeds 0..1 --set way=spins-apart: $(tail -3 "$work/err")"
case $(run case --build "$it" --seeds 0..5 --set way=yields) in
  100|106) ;;
  0) wrong "a thread that polls and yields for 30 s passes" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
case $(run case --build "$it" --seeds 0..2 --set way=spins) in
  100|106) ;;
  0) wrong "a thread that spins for ever passes" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

#!/usr/bin/env bash
# BO1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..5 --set way=awaited) == 100 ]] || broken "the control: $(tail -3 "$work/err")"
case $(run case --build "$it" --seeds 0..5) in
  100) ;;
  0) wrong "the server is dropped in silence, and the node stays up" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

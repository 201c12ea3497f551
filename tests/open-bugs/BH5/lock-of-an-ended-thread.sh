#!/usr/bin/env bash
# BH5. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[[ $(run case --build "$it" --seeds 0..5 --set way=ticker-first) =~ ^(100)$ ]] || broken "the control --seeds 0..5 --set way=ticker-first: $(tail -3 "$work/err")"
grep -q no-deadlock "$work/out" || broken "the control is no deadlock"
case $(run case --build "$it" --seeds 0..5 --set way=ticker-later) in
  100) ;;
  0) wrong "the deadlock passes if a thread has started since" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
case $(run case --build "$it" --seeds 0..5 --set way=poller-first) in
  100|106) ;;
  0) wrong "allow_busy_nodes hides the deadlock" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

#!/usr/bin/env bash
# BA1. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
for bug in rename create; do
  for strategy in guided exhaustive; do
    try() { run saved --build "$it" --strategy $strategy --set bug=$bug --set across="$1"; }
    [ "$(try false)" = 100 ] && grep -q 'what was saved' "$work/out" || broken "the control did not find the unsynced $bug"
    case $(try true) in
      100) ;;
      0) wrong "under $strategy, no crash lost the unsynced $bug" ;;
      *) broken "$(tail -3 "$work/err")" ;;
    esac
  done
done
finish

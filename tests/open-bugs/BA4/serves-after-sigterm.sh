#!/usr/bin/env bash
# BA4. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run terminated --build "$it" --set main=sleeps)" = 0 ] || broken "the control does not pass"
for main in syncs stalls; do
  case $(run terminated --build "$it" --set main=$main) in
    0) ;;
    100) wrong "while the main thread $main, $(jq 'select(.type == "summary").fail' "$work/out") of 100 runs serve after a fatal signal" ;;
    *) broken "$(tail -3 "$work/err")" ;;
  esac
done
finish

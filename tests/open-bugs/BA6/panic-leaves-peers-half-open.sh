#!/usr/bin/env bash
# BA6. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if a control fails.
. tests/open-bugs/common.sh
it=$(build scenarios) || broken "it does not compile"
[ "$(run closed --build "$it" --seeds 10 --set panics=false)" = 0 ] || broken "the control does not pass"
[ "$(run closed --build "$it" --seeds 10)" = 100 ] || broken "the panic was not reported"
jq -r '.groups[] | select(.check == "no-panic") | "[[known]]\ngroup = \"\(.id)\"\nreason = \"later\""' "$work/results/report.json" >known.toml
[ -s known.toml ] || broken "the panic has no group"
case $(run closed --build "$it" --seeds 10 --known known.toml) in
  0) ;;
  100) wrong "a known panic turns its correct peer red, in $(jq 'select(.type == "summary") | .fail' "$work/out") of 10 runs" ;;
  *) broken "$(tail -3 "$work/err")" ;;
esac
finish

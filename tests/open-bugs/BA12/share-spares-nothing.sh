#!/usr/bin/env bash
# BA12. Exits 0 if the behaviour is right, 1 if it is wrong, and 2 if the control fails. It compares processor time, not wall time.
. tests/open-bugs/common.sh
cpu() { [ "$(run records --seeds 3 "$@")" = 0 ] && jq -s 'map(select(.type == "verdict") | .cpu_s) | min' "$work/out"; }
# A run's time with sharing, as a percentage of its time without.
percent() { on=$(cpu "$@") && off=$(cpu "$@" --set sharing=false) && jq -n "100 * $on / $off | round"; }
control=$(percent --features control) && [ "$control" -lt 50 ] || broken "the control shares nothing: $(tail -3 "$work/err")"
plain=$(percent) || broken "$(tail -3 "$work/err")"
[ "$plain" -lt 50 ] || wrong "with sharing a run takes $plain% of its time without, and the control $control%"
finish

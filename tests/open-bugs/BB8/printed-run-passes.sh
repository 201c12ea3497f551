#!/usr/bin/env bash
# BB8. The command that `verdicts` prints for a failure must not pass.
source tests/open-bugs/common.sh
started=()
trap 'kill "${started[@]}"; wait; rm -rf "$work"' EXIT
[ "$(status cluster init cluster --coordinators "127.0.0.1:${PORT:-27319}")" = 0 ] || broken "no cluster"
"$seedbed" coordinator cluster/coordinator-1.toml > "$work/coordinator.log" 2>&1 & started+=($!)
sleep 1; kill -0 $! || broken "$(tail "$work/coordinator.log")"
"$seedbed" worker cluster/worker.toml --slots 1 --data "$work/worker" > "$work/worker.log" 2>&1 & started+=($!)
printf 'package = "case-bb8"\nno-default-features = true\n[[runs]]\nscenario = "parses"\nseeds = 2\n' > suite.toml
[ "$(status sweep suite.toml --cluster cluster/client.toml --detach)" = 0 ] || broken "$(tail "$work/err")"
sweep=$(jq -r .sweep "$work/out")
[ "$(status wait "$sweep" --cluster cluster/client.toml)" = 100 ] || broken "$(tail "$work/err")"
[ "$(status verdicts "$sweep" --cluster cluster/client.toml)" = 100 ] || broken "$(tail "$work/err")"
read -ra printed < <(grep -hoP '^ *seedbed \Krun .*' "$work/out" "$work/err") || finish
[ "$(status run parses --seed 0 --no-default-features)" = 100 ] || broken "the control: $(tail "$work/err")"
[ "$(status "${printed[@]}")" != 0 ] || wrong "\`seedbed ${printed[*]}\` passes"
finish

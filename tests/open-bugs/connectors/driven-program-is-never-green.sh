#!/usr/bin/env bash
# OB5. Every run of go-ethereum behind the example's driver passes, and the command is red: nothing can judge its split replies.
source "$(dirname "$0")/interop.sh"
run=(--set faults=none --set nodes=4 --set request_interval=10s --seeds 16)

[ "$(status "${run[@]}" --set kinds=larkspur)" = 0 ] || broken "the reference node alone"
got=$(status "${run[@]}" --set kinds=geth,larkspur)
grep -q '16 runs: 16 passed' "$work/said" || broken "some run did not pass"
[ "$got" = 0 ] || { echo "wrong: exit $got"; grep '^FAIL' "$work/said"; exit 1; }

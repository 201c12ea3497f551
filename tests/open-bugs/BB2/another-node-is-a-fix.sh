#!/usr/bin/env bash
# BB2. A scenario that now starts another type of node is not the test that failed.
source tests/open-bugs/common.sh
[ "$(run echoes --seed 0)" = 100 ] || broken "it should fail: $(tail "$work/err")"
file=$(jq -r 'select(.type == "group") | .artifact' "$work/out" | head -1)
[ "$(status keep "$file")" = 0 ] || broken "cannot keep it: $(tail "$work/err")"
cp tests/scenarios.rs "$work/original"

# Control: the same change of type, in the function's body.
sed 's/sim.start(/sim.start_as::<Tokio<Stub>>(/' "$work/original" > tests/scenarios.rs
[ "$(status replay "$file" --shrunk --adapt)" = 106 ] || broken "the control: $(tail "$work/out" "$work/err")"

sed 's/Sim<Tokio<Broken>>/Sim<Tokio<Stub>>/' "$work/original" > tests/scenarios.rs
[ "$(status replay "$file" --shrunk --adapt)" != 0 ] || wrong "the bug is untouched: $(grep -h '^PASS' "$work/out" "$work/err")"
! cargo test > "$work/out" 2>&1 || wrong "its kept regression is green"
finish

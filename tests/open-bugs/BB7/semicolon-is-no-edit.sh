#!/usr/bin/env bash
# BB7. `vec![0, 8]` is not the same test as `vec![0; 8]`.
source tests/open-bugs/common.sh
[ "$(run parses --seed 0)" = 100 ] || broken "it should fail: $(tail "$work/err")"
file=$(jq -r 'select(.type == "group") | .artifact' "$work/out" | head -1)
sed -i 's/\[0; 8\]/[0; 2]/' tests/scenarios.rs
[ "$(status replay "$file" --shrunk --adapt)" = 106 ] || broken "the control: $(tail "$work/out" "$work/err")"
sed -i 's/\[0; 2\]/[0, 8]/' tests/scenarios.rs
[ "$(status replay "$file" --shrunk --adapt)" != 0 ] || wrong "the bug is untouched: $(grep -h '^PASS' "$work/out" "$work/err")"
finish

#!/usr/bin/env bash
# BB3. A fix in `Client::config` is an edit of the node, so it must be confirmed.
source tests/open-bugs/common.sh
more() { echo "pub const MORE_SENDS: u8 = $1;" > src/lib.rs; }
more 0
[ "$(run survives_a_loss --test settings --seed 0)" = 100 ] || broken "it should fail: $(tail "$work/err")"
file=$(jq -r 'select(.type == "group") | .artifact' "$work/out" | head -1)

# Control: the same setting, changed in the library.
more 1
[ "$(status replay "$file" --shrunk --adapt)" = 0 ] || broken "the control: $(tail "$work/out" "$work/err")"

more 0
sed -i 's/request_retries(1 /request_retries(2 /' tests/settings.rs
code=$(status replay "$file" --shrunk --adapt)
[ "$code" = 0 ] || wrong "a true fix exits $code: $(grep -hA2 STALE "$work/out" "$work/err")"
finish

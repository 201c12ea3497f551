#!/usr/bin/env bash
# BF2. Turning off the overflow checks of the node's package is no fix.
source tests/open-bugs/common.sh
[ "$(run counts --seeds 20)" = 100 ] || broken "it should fail: $(tail "$work/err")"
file=$(jq -r 'select(.type == "group") | .artifact' "$work/out" | head -1)
[ "$(status keep "$file")" = 0 ] || broken "keep: $(tail "$work/err")"
off() { printf '\n[profile.dev.package.%s]\noverflow-checks = false\n' "$1"; }
off bf2-counter >>Cargo.toml
[ "$(status replay "$file" --shrunk --adapt)" != 0 ] || wrong "the code is untouched: $(grep -h '^PASS' "$work/out" "$work/err")"
[ "$(status replay "$file" --bisect)" != 0 ] || wrong "--bisect calls it good"
cargo test >"$work/test" 2>&1 && wrong "the kept regression is green"
off case-bf2 >>Cargo.toml
[ "$(status replay "$file" --shrunk --adapt)" = 106 ] || broken "the control, with the scenario's package too: $(tail "$work/out" "$work/err")"
finish

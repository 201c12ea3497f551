#!/usr/bin/env bash
# BF3. Once a feature of its build is gone, a fixed regression is green, or the command that its test prints makes it so.
source tests/open-bugs/common.sh
[ "$(run counts --seeds 20 --features fast)" = 100 ] || broken "it should fail: $(tail "$work/err")"
file=$(jq -r 'select(.type == "group") | .artifact' "$work/out" | head -1)
[ "$(status keep "$file")" = 0 ] || broken "keep: $(tail "$work/err")"
sed -i 's/100 - used/255 - used/' tests/scenarios.rs
cargo test >"$work/test" 2>&1 || broken "the control, with the feature: $(tail -30 "$work/test")"
sed -i '/^fast/d' Cargo.toml
cargo test >"$work/test" 2>&1 && finish
confirmed=$(status keep --confirm seedbed-regressions/*/*.seedbed)
cargo test >"$work/test" 2>&1 || wrong "the fix stays red, and keep --confirm exits $confirmed: $(tail -2 "$work/err")"
finish

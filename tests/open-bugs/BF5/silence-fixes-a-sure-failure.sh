#!/usr/bin/env bash
# BF5. A node that ignores every command is not fixed, even if its bug showed in every run.
source tests/open-bugs/common.sh
cp tests/scenarios.rs "$work/first.rs"
silence() {
    rm -rf seedbed-regressions "$work/results" "$work/old"
    sed "s/u16 = 64/u16 = $1/" "$work/first.rs" >tests/scenarios.rs
    [ "$(run serves --seeds 20)" = 100 ] || broken "it should fail: $(tail "$work/err")"
    file=$work/old/$(basename "$(jq -r 'select(.type == "group") | .artifact' "$work/out" | head -1)")
    mv "$work/results" "$work/old"
    [ "$(status keep "$file")" = 0 ] || broken "keep: $(tail "$work/err")"
    sed -i 's/COMMANDS: bool = false/COMMANDS: bool = true/' tests/scenarios.rs
}
silence 64
[ "$(status replay "$file" --shrunk --adapt)" = 106 ] || broken "the control, a bug of some runs: $(tail "$work/out" "$work/err")"
silence 256
[ "$(status replay "$file" --shrunk --adapt)" != 0 ] || wrong "the node does nothing: $(grep -h '^PASS' "$work/out" "$work/err")"
[ "$(status replay "$file" --bisect)" != 0 ] || wrong "--bisect calls it good"
cargo test >"$work/test" 2>&1 && wrong "the kept regression is green"
[ "$(run serves --seeds 20)" = 0 ] && [ "$(status compare "$work/old" "$work/results")" = 0 ] &&
    grep -q GONE "$work/out" "$work/err" && wrong "compare says GONE"
finish

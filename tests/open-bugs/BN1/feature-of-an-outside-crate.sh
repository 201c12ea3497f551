#!/usr/bin/env bash
# BN1. A regression that `cargo t` found is green with its bug untouched, if that needs a feature of a crate outside the workspace.
source "$(dirname "$0")/../common.sh"
keep_from() {
    rm -rf seedbed-regressions
    cargo "$1" --features store/fast >"$work/test" 2>&1 && broken "the bug does not fail"
    file=$(grep -o '[^ ]*\.seedbed' "$work/test" | head -1)
    [ "$(status keep "$file" --jobs 2)" = 0 ] || broken "keep: $(cat "$work/err")"
}
is_green() { cargo test >"$work/test" 2>&1; }

keep_from test
is_green; grep -q 'is back' "$work/test" || broken "the control is not back: $(tail "$work/test")"
keep_from t
is_green && wrong "found by 'cargo t', and green under 'cargo test'"
[ "$(status replay "$file" --shrunk --adapt --jobs 2)" != 0 ] || wrong "--adapt: $(tail -1 "$work/err")"
finish

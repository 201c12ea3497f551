#!/usr/bin/env bash
# FV1. Without cargo, a regression that does not know its features is green.
source "$(dirname "$0")/../common.sh"
cargo t --features store/fast >"$work/test" 2>&1 && broken "the bug does not fail"
[ "$(status keep "$(grep -om1 '[^ ]*\.seedbed' "$work/test")" --jobs 2)" = 0 ] || broken "keep: $(cat "$work/err")"
test=$(cargo test --test scenarios --no-run --message-format json 2>/dev/null | jq -r '.executable // empty')
"$test" >/dev/null 2>&1 && broken "it is green with cargo too"
CARGO=false "$test" >/dev/null 2>&1 && wrong "it is green"
finish

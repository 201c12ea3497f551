#!/usr/bin/env bash
# T4. A kept regression is not tried once its package has no scenario.
source "$(dirname "$0")/../common.sh"
[ "$(run adds --seeds 1 --set bug=multiplies)" = 100 ] || broken "the bug does not fail"
file=$work/results/$(jq -r '.groups[0].artifact' "$work/results/report.json")
[ "$(status keep "$file" --jobs 2)" = 0 ] || broken "keep: $(cat "$work/err")"
printf '#[seedbed::test]\nfn other(_: &mut seedbed::Sim<Idle>) -> seedbed::Outcome { Ok(()) }\n' >one.rs
sed -n '/^use/p; /^struct Adder/,/^}/p' tests/scenarios.rs | sed 's/Adder/Idle/' | cat - one.rs >left.rs && mv left.rs tests/scenarios.rs
cargo test >"$work/test" 2>&1
grep -q 'is not tried' "$work/test" || broken "with another scenario left, nothing complains: $(tail "$work/test")"
echo >tests/scenarios.rs
! cargo test >"$work/test" 2>&1 || wrong "the tests are green"
finish

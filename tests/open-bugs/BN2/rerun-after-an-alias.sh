#!/usr/bin/env bash
# BN2. After `cargo t`, the printed `rerun` command leaves out the target and the features, and so passes.
source "$(dirname "$0")/../common.sh"
rerun_passes() {
    cargo "$@" >"$work/test" 2>&1 && broken "the bug does not fail"
    line=$(sed -n 's/^  rerun  *//p' "$work/test" | head -1)
    [ -n "$line" ] && bash -c "$line" >"$work/again" 2>&1
}
rerun_passes test --features store/fast && broken "the control passes"
rerun_passes t --features store/fast && wrong "without the feature, this exits 0: $line"
sed -i 's/cfg!(feature = "fast")/true/' store/src/lib.rs
printf '[[test]]\nname = "scenarios"\ntest = false\n' >>Cargo.toml
rerun_passes test --test scenarios && broken "the second control passes"
rerun_passes t --test scenarios && wrong "without the target, this exits 0: $line"
finish

#!/usr/bin/env bash
# BN3. `--adapt --build` calls a true fix stale for "other packages", although both builds chose the same one.
source "$(dirname "$0")/../common.sh"
# try_fix FLAGS: finds the failure with `cargo test FLAGS`, fixes the node, and sets `code` to the status of the trial.
try_fix() {
    sed -i 's/one + other/one | other/' store/src/lib.rs
    cargo test "$@" >"$work/test" 2>&1 && broken "the bug does not fail"
    file=$(grep -o '[^ ]*\.seedbed' "$work/test" | head -1)
    sed -i 's/one | other/one + other/' store/src/lib.rs
    binary=$(build) || broken "no build"
    code=$(status replay "$file" --shrunk --adapt --jobs 2 --build "$binary")
}
try_fix
[ "$code" = 0 ] || wrong "found by 'cargo test': $(tail -1 "$work/err")"
[ "$(status replay "$file" --shrunk --adapt --jobs 2)" = 0 ] || broken "the control does not pass"
try_fix --package case-bn3
[ "$code" = 0 ] || wrong "found by 'cargo test --package': $(tail -1 "$work/err")"
finish

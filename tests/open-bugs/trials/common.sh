# shellcheck shell=bash
# Sourced by the scripts here, which run from the project's root and exit 0 only when the behaviour is right.
# They exit 1 when it is wrong, and 2 when a control or a step of the set-up fails.
set -uo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
seedbed=$(realpath "${SEEDBED:-target/release/seedbed}")
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$PWD/target/cases}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$work/project/src" && cp -R "$here/Cargo.toml" "$here/tests" Cargo.lock "$work/project" || exit 2
touch "$work/project/src/lib.rs"
sed -i "s|@CHECKOUT@|$PWD|" "$work/project/Cargo.toml"
cd "$work/project" || exit 2

result=0
wrong() { echo "wrong: $*"; result=1; }
broken() { echo "broken case: $*"; exit 2; }
finish() { exit "$result"; }
# Runs a seedbed command, leaves its output in $work/out and $work/err, and prints its exit status.
status() { timeout 300 "$seedbed" "$@" > "$work/out" 2> "$work/err"; echo $?; }
# Prints "green" or "red" for `cargo test` of one target, and leaves its output in $work/out.
colour() {
    timeout 600 cargo test --test "$@" > "$work/out" 2>&1
    if grep -q '^test result: ok' "$work/out"; then echo green; elif grep -q '^test result: FAILED' "$work/out"; then echo red; else echo broken; fi
}
# Sets a constant in a test target's source, starting from the present text.
set_const() { sed -i -E "s/^(const $2: [a-z0-9]+ = ).*;/\1$3;/" "tests/$1.rs"; }
run() { status run "$@" --jobs "${JOBS:-2}" --json --out "$work/results"; }
# Prints the exit status of `replay --adapt` for each artifact of the latest run.
adapt_all() { for file in "$work"/results/*.seedbed; do status replay "$file" --adapt "$@"; done | paste -sd' '; }

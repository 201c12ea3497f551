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
build() { "$seedbed" build --test "$@" 2> "$work/build.log" || { cat "$work/build.log" >&2; return 1; }; }
# Runs a seedbed command, leaves its output in $work/out and $work/err, and prints its exit status.
status() { timeout 300 "$seedbed" "$@" > "$work/out" 2> "$work/err"; echo $?; }
run() { status run "$@" --jobs "${JOBS:-2}" --json --out "$work/results"; }
group() { jq -r 'select(.type == "group") | .id' "$work/out" | head -1; }

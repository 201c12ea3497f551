# shellcheck shell=bash
# Sourced by the scripts here, which run from the project's root. SEEDBED names the command, by default
# target/release/seedbed. They exit 0 if the behaviour is right, 1 if it is wrong, and 2 if a control or the set-up fails.
set -uo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
seedbed=$(realpath -e "${SEEDBED:-target/release/seedbed}") && [ -d crates/seedbed ] || exit 2
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$PWD/target/cases}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/src" && cp -R "$here/Cargo.toml" "$here/tests" Cargo.lock "$work" || exit 2
touch "$work/src/lib.rs"
sed -i "s|@CHECKOUT@|$PWD|" "$work/Cargo.toml"
cd "$work" || exit 2

result=0
wrong() { echo "wrong: $*"; result=1; }
broken() { echo "broken case: $*"; exit 2; }
finish() { exit "$result"; }
# build TARGET: leaves the build in the file `it`.
build() { local it; it=$("$seedbed" build --test "$1" 2> build.log) && cp "$it" it || broken "$(tail -20 build.log)"; }
# run SCENARIO FLAG...: leaves the output in `said`, and prints the exit status.
run() { timeout 1200 "$seedbed" run "$@" --build it --out out > said 2>&1; echo $?; }
totals() { grep -E '^[A-Z]+ [0-9,]+ runs?: ' said; }
# first_event FILE KIND: the number of the first entry of that kind in the file's log.
first_event() { "$seedbed" log "$1" --json 2> /dev/null | grep "\"kind\":\"$2\"" | grep -o '"index":[0-9]*' | head -1 | cut -d: -f2; }

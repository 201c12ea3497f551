# shellcheck shell=bash
# Sourced by the scripts that use the project's own `examples/interop`, which needs npm and Go. INTEROP_BUILD may name its build.
set -uo pipefail
seedbed=$(realpath -e "${SEEDBED:-target/release/seedbed}") && [ -d crates/seedbed ] || exit 2
build=${INTEROP_BUILD:-$("$seedbed" build --package interop)} || exit 2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
broken() { echo "broken case: $*"; exit 2; }
# Runs the stock scenario, and prints its exit status.
status() { timeout 900 "$seedbed" run network --build "$build" --out "$work/out" --jobs 3 "$@" > /dev/null 2> "$work/said"; echo $?; }

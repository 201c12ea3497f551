#!/usr/bin/env bash
# Times single runs as whole processes on one core, beside madsim's echo storm.
# Usage: benches/one-run.sh [ROUNDS]. Needs GNU time and taskset. Rounds are interleaved, so drift hits all alike.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release -p seedbed-cli
(cd benches/madsim-echo && cargo build --release) # Its cfg flag is found only from there.
seedbed=target/release/seedbed
# Builds get the whole-program optimisation that madsim has. It is too slow to compile for everyday tests.
export CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 CARGO_TARGET_DIR=target/lto
larkspur=$("$seedbed" build --package larkspur)
canaries=$("$seedbed" build --package canaries)
result=$(mktemp)
trap 'rm "$result"' EXIT

measure() {
    local name=$1
    shift
    env time --output "$result" --format '%e s, %M KiB' taskset --cpu-list 0 "$@" >/dev/null 2>&1 ||
        { echo "failed: $*" >&2 && exit 1; }
    printf '%-20s %s\n' "$name" "$(<"$result")"
}

for _ in $(seq "${1:-3}"); do
    measure madsim benches/madsim-echo/target/release/madsim-echo 500 5000000
    measure echo "$seedbed" run echo --build "$canaries" --seed 1
    measure 'echo, 5,000 nodes' "$seedbed" run echo --build "$canaries" --seed 1 --set nodes=5000
    measure echo_tokio "$seedbed" run echo_tokio --build "$canaries" --seed 1
    measure 'network, 4 seeds' "$seedbed" run network --build "$larkspur" --seeds 0..4 --jobs 1
    measure 'network, 500 nodes' "$seedbed" run network --build "$larkspur" --seed 1 --set nodes=500
    measure storm "$seedbed" run storm --build "$larkspur" --seed 1
done

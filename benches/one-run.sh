#!/usr/bin/env bash
# Times single runs on one core, in the default profile, beside madsim's echo storm.
# Usage: benches/one-run.sh [ROUNDS]. Needs GNU time, jq and taskset. Rounds are interleaved, so drift hits all alike.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release -p seedbed-cli
(cd benches/madsim-echo && cargo build --release) # Its cfg flag is found only from there.
seedbed=target/release/seedbed
larkspur=$("$seedbed" build --package larkspur)
canaries=$("$seedbed" build --package canaries)
result=$(mktemp)
trap 'rm "$result"' EXIT

# Prints the processor time of one attempt. The command's own time would include the repeat that checks it.
measure() {
    local name=$1
    shift
    taskset --cpu-list 0 "$seedbed" run "$@" --json 2>/dev/null >"$result" ||
        { echo "failed: $*" >&2 && exit 1; }
    jq --slurp --raw-output --arg name "$name" 'map(select(.type == "verdict"))
        | "\($name): \(map(.cpu_s) | add * 100 | round / 100) s, \(map(.memory_bytes) | max / 1024) KiB"' "$result"
}

for _ in $(seq "${1:-3}"); do
    env time --format 'madsim: %U s, %M KiB' taskset --cpu-list 0 benches/madsim-echo/target/release/madsim-echo 500 5000000 >/dev/null
    measure echo echo --build "$canaries" --seed 1
    measure 'echo, 5,000 nodes' echo --build "$canaries" --seed 1 --set nodes=5000
    measure echo_tokio echo_tokio --build "$canaries" --seed 1
    measure 'network, 4 seeds' network --build "$larkspur" --seeds 0..4 --jobs 1
    measure 'network, 500 nodes' network --build "$larkspur" --seed 1 --set nodes=500
    measure storm storm --build "$larkspur" --seed 1
done

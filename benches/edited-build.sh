#!/usr/bin/env bash
# Sweeps one run of each build in turn, and prints how many bytes a worker had to fetch. The ledger stores as many.
# Usage: benches/edited-build.sh SEEDBED BUILD... The builds are larkspur's, before and after some edits.
set -euo pipefail

seedbed=$1
shift
scratch=$(mktemp --directory)
chmod 755 "$scratch"
"$seedbed" cluster up "$scratch/cluster" --workers 1 --json >"$scratch/up" 2>/dev/null &
launcher=$!
trap 'kill $launcher && wait; rm -r "$scratch"' EXIT
until grep --quiet '"ready"' "$scratch/up"; do
    kill -0 $launcher
    sleep 0.1
done
printf '[[runs]]\nscenario = "network"\nseeds = 1\nset = { nodes = 3 }\n' >"$scratch/suite.toml"

before=0
for build in "$@"; do
    # One run may leave a `sometimes` unmet.
    "$seedbed" sweep "$scratch/suite.toml" --build "$build" --cluster "$scratch/cluster/client.toml" --out "$scratch/out" 2>/dev/null ||
        [ $? = 100 ]
    after=$(cat "$scratch"/cluster/worker-1/builds/*.chunk | wc --bytes)
    echo "$build: $(((after - before) / 1000)) KB"
    before=$after
done

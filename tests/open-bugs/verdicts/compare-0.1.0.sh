#!/usr/bin/env bash
# UE5. `compare` takes a folder that holds only an artifact of 0.1.0, as that release's `--out` did.
set -uo pipefail
seedbed=${SEEDBED:-target/release/seedbed}
night=$(mktemp -d)
trap 'rm -rf "$night"' EXIT
cp crates/seedbed-format/tests/samples/fail.seedbed "$night" || exit 2
said=$("$seedbed" compare "$night" "$night" 2>&1) && exit 0
[[ $said == *report.json* ]] || exit 2
exit 1

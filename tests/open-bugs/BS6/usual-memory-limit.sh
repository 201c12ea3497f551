#!/usr/bin/env bash
# BS6. `replay --memory-limit 2048` is ignored for a run that a lower limit left inconclusive. Run from the project's root.
set -uo pipefail
seedbed=${SEEDBED:-target/release/seedbed}
exe=${BUILD:-$("$seedbed" build --package canaries)} || exit 2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
"$seedbed" run echo --build "$exe" --seeds 1 --set datagrams=100000 --memory-limit 8 --out "$work" >/dev/null 2>&1
[ $? = 106 ] || exit 2
"$seedbed" replay "$work"/*.seedbed --memory-limit 2047 >/dev/null 2>&1 || exit 2
"$seedbed" replay "$work"/*.seedbed --memory-limit 2048 || exit 1

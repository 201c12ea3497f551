#!/usr/bin/env bash
# NR1. Whether a run fits its memory limit should not depend on what its process ran before.
set -uo pipefail
seedbed=${SEEDBED:-target/release/seedbed}
built=$("$seedbed" build --package canaries --test threads) && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT

# status TABLES: runs them in one process, and prints the exit status.
status() {
    printf '%s' "$1" > "$work/suite.toml"
    "$seedbed" run --suite "$work/suite.toml" --build "$built" --audit 0 --jobs 1 --out "$work/out" > /dev/null 2>&1
    echo $?
}
roomy=$'[[runs]]\nscenario = "seats"\nseeds = [7]\n'
tight=$'[[runs]]\nscenario = "seats"\nseeds = [1]\nmemory_limit = 24\n'
[ "$(status "$roomy$tight")" = 0 ] || exit 2
[ "$(status "$tight")" = 0 ]

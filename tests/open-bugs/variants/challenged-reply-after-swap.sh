#!/usr/bin/env bash
# TH2. The reference node must pass when addresses change hands.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"
build=${LARKSPUR:-$("$seedbed" build --package larkspur)} || exit 2
settings=(nodes=4 duration=20s shape=fixed)
[ "$(status "$build" network 0..200 "${settings[@]}" faults=all)" = 0 ] || broken "it is not green without swaps"
case $(status "$build" network 0..200 "${settings[@]}" faults=all,swap_addresses) in
    0) ;;
    100) wrong "the correct node failed: $(grep -o -m 1 '"message":"[^"]*"' "$work/out.json" | head -n 1)" ;;
    *) broken "$(tail -n 3 "$work/err")" ;;
esac

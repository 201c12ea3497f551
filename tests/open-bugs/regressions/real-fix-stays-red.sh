#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# Keep a failure, make its real fix, and run `cargo test`. It must be green, or its advice must lead there.
source "$(dirname "$0")/common.sh"
binary=$(build fixes) || exit 2
for scenario in retry ordered_writes rare_id; do
    cp "$here/tests/fixes.rs" tests
    seeds=100; [ $scenario != rare_id ] || seeds=40000
    [ "$(run $scenario --build "$binary" --seeds 0..100 --set fix=real)" = 0 ] || broken "$scenario: the fix is wrong"
    run $scenario --build "$binary" --seeds 0..$seeds --fail-fast > /dev/null
    [ "$(status keep "$(first)")" = 0 ] || broken "keep: $(cat "$work/err")"
    sed -i 's/fix = "none"/fix = "real"/' tests/fixes.rs
    [ "$(colour fixes $scenario)" = green ] || wrong "$scenario: $(grep -m1 -o 'is stale.*' "$work/out")"
    rm -r seedbed-regressions
done
[ "$(run ordered_writes --build "$binary" --seeds 0..40)" = 100 ] || broken "no seed fails"
echo "ordered_writes, every failure of 40 seeds: --adapt exits $(adapt_all --shrunk --build "$binary" --set fix=real)"
finish

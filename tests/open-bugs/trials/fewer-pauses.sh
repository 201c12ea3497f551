#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# A loop of pauses that now ends before the time of the failure shows no fix, even if a wait follows it.
source "$(dirname "$0")/common.sh"
for name in window panic; do
    for probe in true false; do
        [ "$(status run "$name" --test shorter --fail-fast --jobs 2 --set probe=$probe --out "$work/$name-$probe")" = 100 ] || broken "no seed fails"
    done
done
one() { find "$work/$1" -maxdepth 1 -name '*.seedbed' | sort | head -1; }
[ "$(status keep "$(one window-true)")" = 0 ] || broken "keep: $(cat "$work/err")"
[ "$(colour shorter window)" = red ] || broken "the regression does not guard"
set_const shorter SECONDS 30
for name in window panic; do
    [ "$(status replay "$(one $name-false)" --adapt --shrunk)" = 106 ] || broken "$name is not stale without the last wait"
    [ "$(status replay "$(one $name-true)" --adapt --shrunk)" != 0 ] || wrong "$name, --adapt: $(tail -1 "$work/err")"
done
[ "$(status replay "$(one window-true)" --bisect)" != 0 ] || wrong "--bisect calls it good"
[ "$(colour shorter window)" = red ] || wrong "cargo test is green"
finish

#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# A loop of pauses that now ends before the time of the failure shows no fix, even if the nodes now say other things.
source "$(dirname "$0")/common.sh"
for name in window panic; do
    [ "$(status run "$name" --test shorter --fail-fast --jobs 2 --out "$work/$name-true")" = 100 ] || broken "no seed fails"
done
one() { find "$work/$1" -maxdepth 1 -name '*.seedbed' | sort | head -1; }
[ "$(status keep "$(one window-true)")" = 0 ] || broken "keep: $(cat "$work/err")"
[ "$(colour shorter window)" = red ] || broken "the regression does not guard"
set_const shorter SECONDS 30
for name in window panic; do
    [ "$(status replay "$(one $name-true)" --adapt --shrunk)" = 106 ] || broken "$name is not stale while the nodes are the same"
done
set_const shorter VERSION 2
for name in window panic; do
    [ "$(status replay "$(one $name-true)" --adapt --shrunk)" != 0 ] || wrong "$name, --adapt: $(tail -1 "$work/err")"
done
[ "$(status replay "$(one window-true)" --bisect)" != 0 ] || wrong "--bisect calls it good"
[ "$(colour shorter window)" = red ] || wrong "cargo test is green"
finish

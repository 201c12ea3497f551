#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# A scenario that gives fewer jobs, to unchanged nodes, is no fix.
source "$(dirname "$0")/common.sh"
artifacts() { find "$1" -maxdepth 1 -name "*.seedbed" | sort | head -1; }
names=(batch_at_once batch_later)
for name in "${names[@]}"; do
    [ "$(status run "$name" --test batch --seeds 0..1 --out "$work/$name")" = 100 ] || broken "no failure: $(cat "$work/err")"
    [ "$(status keep "$(artifacts "$work/$name")")" = 0 ] || broken "keep: $(cat "$work/err")"
done
set_const batch JOBS 3
for name in "${names[@]}"; do
    [ "$(status replay "$(artifacts "$work/$name")" --adapt --shrunk)" != 0 ] || wrong "$name: --adapt confirms a fix"
    [ "$(status replay "$(artifacts "$work/$name")" --bisect)" != 0 ] || wrong "$name: --bisect says good"
done
[ "$(colour batch batch)" = red ] || wrong "the kept regressions are green"
finish

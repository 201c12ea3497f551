#!/usr/bin/env bash
# WE4. A night with `--for` polishes the examples of its known groups after its time is up.
binary=${LARKSPUR:-$(realpath "$("${SEEDBED:-target/release/seedbed}" build --package larkspur)")} || exit 2
source "$(dirname "$0")/../common.sh"
night=(network --build "$binary" --set nodes=5 --set defect=first-part-only)
[ "$(run "${night[@]}" --seeds 20)" = 100 ] || broken "the bug does not fail"
known >known.toml
[ "$(run "${night[@]}" --seeds 20 --known known.toml)" = 0 ] || broken "the list does not cover it"
failing=$(jq -s '[.[] | select(.outcome == "fail") | .run] | min' "$work/out")
run "${night[@]}" --seeds "$failing..20" --known known.toml --for 1ms >/dev/null
# Polishing begins only after the last verdict.
! compgen -G "$work/results/*.polished.seedbed" >/dev/null || wrong "an example was polished after the time was up"
finish

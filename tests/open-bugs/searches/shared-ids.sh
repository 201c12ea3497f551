#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# TG2 and TG3. Listing one bug as known must not hide a plainly different one.
source "$(dirname "$0")/common.sh"
binary=$(build ids) || exit 2
# Prints the status of a run of the second bug, with the groups of the first listed as known.
second() { # SCENARIO FIRST SECOND [FLAG...]
    [ "$(run "$1" --build "$binary" --set "bug=$2" --seeds 0..10 "${@:4}")" = 100 ] || return
    jq -r '.groups[] | "[[known]]\ngroup = \"\(.id)\"\nreason = \"later\""' "$work/results/report.json" > known.toml
    [ "$(run "$1" --build "$binary" --set "bug=$3" --seeds 0..10 "${@:4}")" = 100 ] || return
    run "$1" --build "$binary" --set "bug=$3" --seeds 0..10 --known known.toml "${@:4}"
}
judge() { case $2 in 100) ;; 0) wrong "$1: the new bug is green" ;; *) broken "$1: $2" ;; esac; }
[ "$(second panics 1 2 --set kind=lower_case)" = 100 ] || broken "messages in lower case share an id too"
for kind in capital colon unreachable async_fn methods; do
    judge "TG2 $kind" "$(second panics 1 2 --set kind=$kind)"
done
judge "TG3 waits" "$(second waits 2 1)"
binary=$(build inlined) || exit 2
[ "$(second t 3 4)" = 100 ] || broken "functions that are not inlined share an id too"
judge "TG2 inlined" "$(second t 1 2)"
# An edit of another function must leave the id of the bug in `evict` alone.
first_id() { run t --build "$binary" --seed 0 > /dev/null; jq -r '.groups[0].id' "$work/results/report.json"; }
before=$(first_id)
sed -i '0,/assert_eq!(self.store, Some(2));/s///' tests/inlined.rs
binary=$(build inlined) || exit 2
[ "$(first_id)" = "$before" ] || wrong "TG2: an assertion in another function changes the id"
finish

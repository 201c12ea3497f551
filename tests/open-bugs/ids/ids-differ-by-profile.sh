#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# One panic must have one id under `cargo test` and `seedbed run`, with the profile that `init` writes.
source "$(dirname "$0")/common.sh"
binary=$(build profiles) || exit 2
[ "$(run short_packet --build "$binary" --seeds 0..1)" = 100 ] || broken "no failure"
hops=$(group)
[ "$(run short_packet --build "$binary" --seeds 0..1 --set length=2)" = 100 ] || broken "no failure"
port=$(group)
[ "$(colour profiles)" = red ] || broken "no failure in cargo test"
known profiles short_packet "$port"
[ "$(colour profiles)" = red ] || broken "another bug is listed by the id that run printed, and cargo test is green"
known profiles short_packet "$hops"
[ "$(colour profiles)" = green ] || wrong "the bug is listed by the id that run printed, and cargo test is red"
finish

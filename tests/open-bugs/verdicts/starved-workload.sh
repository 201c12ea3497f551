#!/usr/bin/env bash
# YE8. A scenario that keeps a node down, where it used to restart it, must not confirm a fix.
source "$(dirname "$0")/../common.sh"
binary=$(build) || exit 2
[ "$(run greets_after_a_restart --build "$binary" --seed 0)" = 100 ] || broken "the bug does not fail"
adapt() { status replay "$work"/results/*.seedbed --adapt --build "$binary" --set "edit=$1"; }
[ "$(adapt silence)" = 106 ] || broken "a lost command is not stale"
[ "$(adapt crash)" = 106 ] || wrong "a node that stays down passes for a fix"
finish

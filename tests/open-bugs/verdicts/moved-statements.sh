#!/usr/bin/env bash
# WB5. The id of one statement's panic must not excuse another's, after the two have changed places.
source "$(dirname "$0")/../common.sh"
binary=$(build) || exit 2
[ "$(run finds --build "$binary" --seed 0 --set number=0)" = 100 ] || broken "the first statement does not panic"
known >"$work/known.toml"
other() { run finds --build "$binary" --seed 0 --set number=1 --known "$work/known.toml"; }
[ "$(other)" = 100 ] || broken "the second statement is excused where it is"
sed -i 's/= \[1, 2\]/= [0, 2]/; t; s/= \[0, 2\]/= [1, 2]/' tests/scenarios.rs
binary=$(build) || exit 2
[ "$(other)" = 100 ] || wrong "a moved statement has the other's id"
finish

#!/usr/bin/env bash
# K23. A listed bug turns a night red when it shows in a way that no earlier night had.
. "$(dirname "$0")/common.sh"
run old one_bug_two_checks --seeds 0..10
control "the bug fails" test $status = 100
known old >known.toml
run new one_bug_two_checks --seeds 95..105 --known known.toml
expect "the same bug is green (status $status)" test $status = 0
exit $wrong

#!/usr/bin/env bash
# K22. Two bugs with one event log have one id, so listing one hides the other.
. "$(dirname "$0")/common.sh"
run old adds --seeds 3 --set bug=multiplies
control "the first bug fails" test $status = 100
known old >known.toml
run new adds --seeds 3 --set bug=counts-on --known known.toml
expect "another bug is red (status $status)" test $status = 100
exit $wrong

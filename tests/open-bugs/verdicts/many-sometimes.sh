#!/usr/bin/env bash
# K16. A pass whose `sometimes` take more than 1 MiB is inconclusive in a sweep.
. "$(dirname "$0")/common.sh"
sweep() {
    printf '[[runs]]\nscenario = "many_sometimes"\nseeds = 1\nset = { names = %s }\n' "$1" >suite.toml
    try "$SEEDBED" sweep suite.toml --build "$scratch/build" --audit 0 --out out
}
run local many_sometimes --seeds 1 --set names=40000
control "it passes under run" test $status = 0
sweep 100
control "100 names pass in a sweep" test $status = 0
sweep 40000
expect "40,000 names pass in a sweep (status $status)" test $status = 0
exit $wrong

#!/usr/bin/env bash
# K57. A shrunk schedule can be nearly the original. It needs `jq`, and compiles foca.
. "$(dirname "$0")/common.sh"
run rough rough --seeds 27..28 --set longest=20s --json
control "foca's bug fails" test $status = 100
longest=$(grep '^{"type":"verdict"' "$log" | jq -s '[.[].shrunk.decisions // 0] | max')
expect "no shrunk schedule has over 50 decisions (one has $longest)" test "$longest" -le 50
exit $wrong

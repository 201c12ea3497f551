#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# K63. Repeating the trace of a search that passed elsewhere, as an audit does, must show a difference in any of its attempts.
source "$(dirname "$0")/common.sh"
binary=$(build audited) || exit 2
replay_elsewhere() {
    taskset -c 0 "$seedbed" run t --build "$binary" --strategy exhaustive --set "leaky=$1" --traces --out "out-$1" > /dev/null 2>&1 || return
    taskset -c 1 "$seedbed" replay "out-$1"/*.seedbed --build "$binary" > /dev/null 2>&1
    echo $?
}
[ "$(replay_elsewhere 0)" = 107 ] || broken "a difference in the first attempt does not show"
[ "$(replay_elsewhere 1)" = 107 ] || wrong "a difference in the second attempt does not show"
finish

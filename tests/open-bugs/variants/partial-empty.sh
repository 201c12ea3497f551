#!/usr/bin/env bash
# TH4. A node that throws away the records of a partial reply, and calls it partial, must fail.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"
build=$(variants) || exit 2
[ "$(status "$build" variant 0..16 nodes=14 defect=drops-partial-replies)" = 100 ] || broken "the control is not caught"
case $(status "$build" variant 0..16 nodes=14 defect=partial-empty) in
    100) ;;
    0) wrong "a node that keeps no record of any partial reply is green" ;;
    *) broken "$(tail -n 3 "$work/err")" ;;
esac

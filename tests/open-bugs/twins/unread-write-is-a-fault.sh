#!/usr/bin/env bash
# OD7. A write that nothing reads, in a node that has another unsynced write when it crashes.
source "$(dirname "$0")/common.sh"
builds
scenario=rough
[ "$(twins tick write)" = 0 ] || broken "in a node with no other write: $(headline)"
case $(twins store write) in
    0) ;;
    105 | 106) wrong "$(grep -h 'builds differ' said lines)" ;;
    *) broken "$(headline)" ;;
esac
finish

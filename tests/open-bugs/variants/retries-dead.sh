#!/usr/bin/env bash
# TH1. A lookup that asks dead peers again and again until its time is up must fail some check.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"
build=$(variants) || exit 2
[ "$(status "$build" variant 0..16 nodes=30)" = 0 ] || broken "the correct node is not green"
case $(status "$build" variant 0..16 nodes=30 defect=retries-dead) in
    100) ;;
    0) wrong "lookups that spend all their time on the same dead peers are green" ;;
    *) broken "$(tail -n 3 "$work/err")" ;;
esac

#!/usr/bin/env bash
# TH3. A node that promises to keep partial replies, drops them, and reports no answers must not be green.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"
build=$(variants) || exit 2
settings=(nodes=14 profile=honest defect=drops-partial-replies) reports=handshakes,encryptions,lookup_requests
[ "$(status "$build" variant 0..16 "${settings[@]}" reports=$reports,answers)" = 100 ] || broken "it is not caught with answers"
case $(status "$build" variant 0..16 "${settings[@]}" reports=$reports) in
    100) ;;
    0) wrong "a promise that no event can show, and that the node breaks, is green" ;;
    *) broken "$(tail -n 3 "$work/err")" ;;
esac

#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# A new bug that is all of a known group must not pass `compare` because the old bug was fixed on the same day.
source "$(dirname "$0")/common.sh"
night() {
    sed "s/\[true, false\]/[$2]/" "$here/tests/nights.rs" > tests/nights.rs
    [ "$(status run twice --test nights --jobs 2 --out "$work/$1")" = 100 ] || broken "$1: no seed fails"
}
night old 'true, false'; night both 'true, true'; night new 'false, true'
[ "$(status compare "$work/old" "$work/both")" = 100 ] || broken "the new bug beside the old one is not NEW"
[ "$(status compare "$work/old" "$work/new")" != 0 ] || wrong "$(cat "$work/err")"
finish

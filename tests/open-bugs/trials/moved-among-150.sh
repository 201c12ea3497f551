#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# A save that begins a second sooner is no fix, among 150 nodes as among 30.
source "$(dirname "$0")/common.sh"
[ "$(run saves --test moved --set nodes=150 --seeds 120..170)" = 100 ] || broken "no seed fails"
[[ " $(adapt_all --shrunk) " != *" 0 "* ]] || broken "a file passes on the unedited code"
set_const moved AFTER_MS 2000
[ "$(status run saves --test moved --set nodes=150 --fail-fast --jobs 2 --out "$work/fresh")" = 100 ] || broken "the bug is gone"
got=$(adapt_all --shrunk)
[[ " $got " != *" 0 "* ]] || wrong "--adapt exits $got"
finish

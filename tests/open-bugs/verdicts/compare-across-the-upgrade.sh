#!/usr/bin/env bash
# ER8. `compare` calls a panic `NEW` that a night of 0.4.0 had too.
binary=${CANARIES:-$(realpath "$("${SEEDBED:-target/release/seedbed}" build --package canaries)")} || exit 2
source "$(dirname "$0")/../common.sh"
night=(run sessions --seeds 12 --set bug=crossed --jobs 2)
"$RELEASES/0.4.0/seedbed" "${night[@]}" --build "$RELEASES/0.4.0/canaries" --out old 2>/dev/null
[ $? = 100 ] && [ "$(status "${night[@]}" --build "$binary" --out new)" = 100 ] || broken "the bug does not fail"
[ "$(status compare new new)" = 0 ] || broken "a night differs from itself"
[ "$(status compare old new)" != 100 ] || wrong "$(grep -m1 NEW "$work/err")"
finish

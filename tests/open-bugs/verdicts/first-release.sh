#!/usr/bin/env bash
# UE5. `compare` refuses a folder of release 0.1.0, which has artifacts of format 1 and no report.json.
sample=$PWD/crates/seedbed-format/tests/samples/fail.seedbed
source "$(dirname "$0")/../common.sh"
mkdir night && cp "$sample" night || exit 2
status replay night/fail.seedbed --build /bin/true >/dev/null
grep -q 'cannot read\|not a seedbed trace' "$work/err" && broken "the artifact does not open: $(cat "$work/err")"
[ "$(status compare night night)" != 2 ] || wrong "$(cat "$work/err")"
finish

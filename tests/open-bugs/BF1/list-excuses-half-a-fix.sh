#!/usr/bin/env bash
# BF1. A listed bug that needs a restart does not excuse the half of another bug that needs a duplicate.
source tests/open-bugs/common.sh
night() { run adds --seeds 400 --strategy dense "$@"; }
of() { jq -r --arg need "$1" "select(.type == \"group\" and (.circumstances[1:] | join(\"\")) == \$need) | .$2" "$work/out"; }
[ "$(night)" = 100 ] || broken "it should fail: $(tail "$work/err")"
printf '[[known]]\ngroup = "%s"\nreason = "another bug"\nscenario = "adds"\n' "$(of 'after a restart' id)" >known.toml
plain=$work/plain/$(basename "$(of '' artifact)")
mv "$work/results" "$work/plain"
[ "$(night --known known.toml)" = 100 ] || broken "it should fail with the list: $(tail "$work/err")"
file=$work/listed/$(basename "$(of '' artifact)")
mv "$work/results" "$work/listed"
[ "$(status keep "$file")" = 0 ] || broken "keep: $(tail "$work/err")"
sed -i 's/RENUMBERS: bool = false/RENUMBERS: bool = true/' tests/scenarios.rs
[ "$(status replay "$plain" --bisect)" = 125 ] || broken "the control, with no list: $(tail "$work/out" "$work/err")"
for other in present mended; do
    [ "$(night --known known.toml)" = 100 ] || broken "half of the bug should be left"
    left="$(of 'after a duplicate' runs) of 400 runs fail after a duplicate, unlisted, and the listed bug is $other"
    [ "$(status replay "$file" --bisect)" != 0 ] || wrong "$left: $(tail -qn1 "$work/out" "$work/err")"
    cargo test >"$work/test" 2>&1 && wrong "$left: the kept regression is green"
    sed -i 's/ERRS_AFTER_RESTART: bool = true/ERRS_AFTER_RESTART: bool = false/' tests/scenarios.rs
done
finish

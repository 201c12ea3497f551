#!/usr/bin/env bash
# BF6. A confirmed regression is red if many fresh runs have its own group again, also beside a listed twin.
source tests/open-bugs/common.sh
night() { run gambles --seeds 200 "$@"; }
of() { jq -r "select(.type == \"group\" and (.circumstances | join(\"\") | test(\"restart\")) == $1) | .$2" "$work/out"; }
bug_if() { sed -i "s/-> bool {.*/-> bool { $1 }/" tests/scenarios.rs; }
[ "$(night)" = 100 ] || broken "it should fail: $(tail "$work/err")"
list=seedbed-regressions/scenarios/known.toml file=$(of true artifact) own=$(of true id)
mkdir -p "$(dirname $list)"
printf '[[known]]\ngroup = "%s"\nreason = "old"\nscenario = "gambles"\n' "$(of false id)" >$list
[ "$(status keep "$file")" = 0 ] || broken "keep: $(tail "$work/err")"
bug_if false
[ "$(status keep --confirm seedbed-regressions/*/*.seedbed)" = 0 ] || broken "a true fix: $(tail "$work/err")"
bug_if "_seed % 5 == $((($(basename "$file" | cut -d- -f2) + 1) % 5))"
[ "$(night --known $list)" = 100 ] && [ "$(of true id)" = "$own" ] || broken "the bug should be back"
back="its own group fails $(of true runs) of 200 runs"
cargo test >"$work/test" 2>&1 && wrong "$back, and the kept regression is green"
[ "$(status replay seedbed-regressions/*/*.seedbed --bisect)" != 0 ] || wrong "$back: $(tail -qn1 "$work/out" "$work/err")"
sed -i 's/OLD_BUG: bool = true/OLD_BUG: bool = false/' tests/scenarios.rs
[ "$(status replay seedbed-regressions/*/*.seedbed --bisect)" = 1 ] || broken "the control, without the listed bug: $(tail "$work/err")"
finish

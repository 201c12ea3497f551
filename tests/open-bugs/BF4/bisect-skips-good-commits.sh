#!/usr/bin/env bash
# BF4. `--bisect` finds a commit that brought a bug together with a new event.
source tests/open-bugs/common.sh
commit() { git add tests && git -c user.name=a -c user.email=a@example.org commit -q --allow-empty -m "$1"; }
cp tests/scenarios.rs "$work/first.rs"
finds() {
    rm -rf .git "$work/results" && git init -q -b main
    sed "s/TELLS_OF_CACHE: bool = true/TELLS_OF_CACHE: bool = $1/" "$work/first.rs" >tests/scenarios.rs
    for name in 1 2 3 4; do commit $name; done
    sed -i 's/HAS_CACHE: bool = false/HAS_CACHE: bool = true/' tests/scenarios.rs
    for name in guilty 6; do commit $name; done
    [ "$(run serves --seeds 20)" = 100 ] || broken "it should fail: $(tail "$work/err")"
    file=$(jq -r 'select(.type == "group") | .artifact' "$work/out" | head -1)
    { git bisect start HEAD HEAD~5 && git bisect run "$seedbed" replay "$file" --bisect; } >"$work/bisect" 2>&1 &&
        [ "$(git log -1 --format=%s refs/bisect/bad)" = guilty ]
}
finds false || broken "the control, with no new event: $(tail "$work/bisect")"
finds true || wrong "$(grep -i -E 'skip|stale|cannot' "$work/bisect")"
finish

#!/usr/bin/env bash
# OF1. A sweep that is submitted away from its package tries no kept regression. `--detach` or `wait` must say so.
source "$(dirname "$0")/common.sh"
keep_a_live_bug
start_cluster
[ "$(status sweep suite.toml --build build "${cluster[@]}" --detach)" = 100 ] || broken "the regression passes: $(headline)"

far=$(mktemp -d) && cp suite.toml build "$far" && cd "$far" || exit 2
[ "$(status sweep suite.toml --build build "${cluster[@]}" --out followed)" = 0 ] || broken "$(headline)"
grep -q 'kept regression' said followed/summary.md || broken "a sweep that is followed does not say so either"

statuses=$(status sweep suite.toml --build build "${cluster[@]}" --detach) id=$(submitted)
cp said detached
statuses+=" $(status wait "$id" "${cluster[@]}" --out waited)"
grep -q 'kept regression' said waited/summary.md ||
    wrong "statuses $statuses; the reports of wait name no regression, and --detach does in $(grep -c regression detached) lines"
finish

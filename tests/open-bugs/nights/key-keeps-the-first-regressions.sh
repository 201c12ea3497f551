#!/usr/bin/env bash
# OF2. A submission under a used key finds that a kept regression fails. `wait` for its sweep must not be green.
source "$(dirname "$0")/common.sh"
keep_a_live_bug
start_cluster
submit() { status sweep suite.toml --build build "${cluster[@]}" --detach --key "$1"; }
[ "$(submit fresh)" = 100 ] && [ "$(status wait "$(submitted)" "${cluster[@]}")" = 100 ] || broken "a fresh key: $(headline)"

mv seedbed-regressions away
[ "$(submit used)" = 0 ] || broken "red without the regression: $(headline)"
mv away seedbed-regressions
case $(submit used) in
    100) [ "$(status wait "$(submitted)" "${cluster[@]}")" != 0 ] || wrong "sweep --detach gives 100, and wait: $(headline)" ;;
    0) wrong "the regression is not tried" ;;
esac
finish

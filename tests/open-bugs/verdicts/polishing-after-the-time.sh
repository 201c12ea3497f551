#!/usr/bin/env bash
# WE4. A sweep with `--for` polishes its examples after its time is up.
binary=${LARKSPUR:-$(realpath "$("${SEEDBED:-target/release/seedbed}" build --package larkspur)")} || exit 2
source "$(dirname "$0")/../common.sh"
printf '[[runs]]\nscenario = "network"\nseeds = 100000\nset = { nodes = 5, defect = "first-part-only" }\n' >suite.toml
[ "$(status sweep suite.toml --build "$binary" --for 1s --audit 0 --out night)" = 100 ] || broken "the bug does not fail"
# Polishing begins only after the last verdict.
! compgen -G 'night/*.polished.seedbed' >/dev/null || wrong "an example was polished after the time was up"
finish

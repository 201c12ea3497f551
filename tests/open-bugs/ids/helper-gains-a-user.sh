#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# TL2. Whether a shared module's `sometimes` is demanded must not depend on what cargo has cached.
source "$(dirname "$0")/common.sh"
mkdir tests/common
echo 'pub fn note<L: seedbed::Launch>(sim: &mut seedbed::Sim<L>, on: bool) { if on { sim.sometimes("a retry", true) } }' > tests/common/mod.rs
{ cat tests/durations.rs; echo 'mod common; #[seedbed::scenario] fn t(sim: &mut Sim<Peer>) -> Outcome { common::note(sim, false); sim.check("so", true) }'; } > tests/first.rs
[ "$(run t --test first --seeds 0..2)" = 100 ] || broken "the helper's name is not demanded"
cp tests/first.rs tests/second.rs
cached=$(run t --test first --seeds 0..2)
touch tests/first.rs
[ "$(run t --test first --seeds 0..2)" = "$cached" ] || wrong "one source has two verdicts"
rm tests/second.rs
[ "$(run t --test first --seeds 0..2)" = 100 ] || broken "the name is not demanded once the other target is gone"
finish

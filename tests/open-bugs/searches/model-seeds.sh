#!/usr/bin/env bash
# SL5. The simulator must agree with the model of scenarios on these seeds.
cargo test --release -p scenario-model --test agreement --no-run || exit 2
for seed in 48151 91459; do
    SEEDBED_SEEDS=$seed..$((seed + 1)) cargo test --release -p scenario-model --test agreement the_simulator_agrees || exit 1
done

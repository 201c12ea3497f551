#!/bin/bash
# From the repository's root: `measure.sh build` compiles each variant, and `measure.sh run [CORE]` times each
# against the chosen design. The two share one core, so that a busy machine slows both alike. Needs jq and taskset.
set -euo pipefail
here=$PWD/experiments/tokio-switching out=$PWD/target/tokio-switching
mkdir -p "$out/builds"

compile() {
    cp "$(CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 CARGO_TARGET_DIR=target/lto \
        target/release/seedbed build --package canaries)" "$out/builds/$1"
}

if [ "$1" = build ]; then
    cargo build --release -p seedbed-cli
    compile chosen
    for change in "$here"/*.patch; do
        patch -p1 <"$change"
        compile "$(basename "$change" .patch)"
        patch -R -p1 <"$change"
    done
    exit
fi

core=${2:-0}
seconds() {
    taskset --cpu-list "$core" target/release/seedbed run echo_tokio --build "$1" --seed 1 --json --out "$out/$2" \
        2>/dev/null | jq 'select(.type == "verdict").cpu_s'
}

for build in "$out"/builds/*; do
    paste <(seconds "$out/builds/chosen" one) <(seconds "$build" other) |
        awk -v name="$(basename "$build")" '{ printf "%s %.3f\n", name, $2 / $1 }'
done

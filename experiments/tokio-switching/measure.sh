#!/bin/bash
# From the repository's root: `measure.sh build` compiles each variant, and `measure.sh run` times them in turn.
set -euo pipefail
here=$PWD/experiments/tokio-switching out=$PWD/target/tokio-switching
mkdir -p "$out"

compile() { cp "$(target/release/seedbed build --package canaries)" "$out/$1"; }

if [ "$1" = build ]; then
    cargo build --release -p seedbed-cli
    (cd benches/madsim-echo && cargo build --release)
    compile chosen
    for change in "$here"/*.patch; do
        patch -p1 <"$change"
        compile "$(basename "$change" .patch)"
        patch -R -p1 <"$change"
    done
    exit
fi

TIMEFORMAT=%R
for nodes in 20 500; do
    for build in "$out"/*; do
        printf '%s/%s ' "$(basename "$build")" $nodes
        time target/release/seedbed run echo_tokio --build "$build" --seed 1 \
            --set nodes=$nodes --set datagrams=1000000 >/dev/null 2>/dev/null
    done
    printf 'madsim/%s ' $nodes
    time benches/madsim-echo/target/release/madsim-echo $nodes 1000000 >/dev/null
done 2>&1

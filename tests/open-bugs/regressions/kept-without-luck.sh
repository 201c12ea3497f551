#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# A kept regression that needs a random value must outlive one more draw, however it was kept and whatever else is known.
source "$(dirname "$0")/common.sh"
binary=$(build luck) || exit 2
run lucky --build "$binary" --seeds 0..1 --set noisy=true > /dev/null; noise=$(group)
cargo test --test luck > /dev/null 2>&1
[ "$(run lucky --build "$binary" --seeds 0..1000)" = 100 ] || broken "no seed fails"
colours() {
    for file in "$work"/results/*.seedbed; do
        rm -rf seedbed-regressions
        [ "$(status keep "$file" "$@")" = 0 ] || broken "keep: $(cat "$work/err")"
        known luck lucky "$noise"
        colour luck
    done | paste -sd' '
}
sed -i 's/edit = false/edit = true/' tests/luck.rs
got=$(colours); echo "plain: $got"; [[ $got != *green* ]] || broken "the control is green"
got=$(colours --test luck); echo "keep --test: $got"; [[ $got != *green* ]] || wrong "kept with --test"
sed -i 's/noisy = false/noisy = true/' tests/luck.rs
got=$(colours); echo "behind a known failure: $got"; [[ $got != *green* ]] || wrong "behind a known failure"
finish

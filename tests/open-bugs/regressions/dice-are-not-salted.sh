#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# A bug that needs a random value must outlive one more draw, also when the scenario draws that value for the node.
source "$(dirname "$0")/common.sh"
cargo test --test luck --no-run 2> "$work/build.log" || broken "$(cat "$work/build.log")"
cp "$(grep -o '[^(]*deps/luck-[0-9a-f]*' "$work/build.log")" "$work/luck" || exit 2
for source in node dice; do
    [ "$(run lucky --build "$work/luck" --seeds 0..900 --set source=$source)" = 100 ] || broken "no seed fails"
    statuses=" $(adapt_all --shrunk --build "$work/luck" --set edit=true) "
    echo "$source: --adapt exits$statuses"
    [[ $statuses != *" 0 "* ]] || if [ $source = node ]; then broken "the control passes"; else wrong "a fix is confirmed"; fi
done
finish

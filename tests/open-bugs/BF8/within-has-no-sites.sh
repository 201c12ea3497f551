#!/usr/bin/env bash
# BF8. Panics in the arguments of a node's own `within` have sites.
source tests/open-bugs/common.sh
# Lists the first bug, and prints the status of a run that has the second.
second_bug() {
    sed -i 's/BUG: u8 = 2/BUG: u8 = 1/' tests/scenarios.rs
    [ "$(run adds --seeds 2)" = 100 ] && known >known.toml || return
    sed -i 's/BUG: u8 = 1/BUG: u8 = 2/' tests/scenarios.rs
    run adds --seeds 2 --known known.toml
}
[ "$(second_bug)" = 100 ] || broken "the control: $(tail "$work/err")"
sed -i 's/inside/within/' tests/scenarios.rs
[ "$(second_bug)" != 0 ] || wrong "the first bug's id, $(group), excuses the second"
sed -i 's/within(a\[i\], b\[i\])/within(\na[i],\nb[i],\n)/' tests/scenarios.rs
[ "$(run adds --seeds 2)" = 100 ] && known >known.toml || broken "it should fail: $(tail "$work/err")"
[ "$(run adds --seeds 2 --known known.toml)" = 0 ] || wrong "on a line of its own it cannot be listed: $(grep -o -m1 'at site unknown' "$work/out" | head -1)"
finish

#!/usr/bin/env bash
# BF7. Two panics of one line have two ids, also if the file is indented with tabs.
source tests/open-bugs/common.sh
# Lists the first bug, and prints the status of a run that has the second.
second_bug() {
    sed -i 's/BUG: u8 = 2/BUG: u8 = 1/' tests/scenarios.rs
    [ "$(run adds --seeds 2)" = 100 ] && known >known.toml || return
    sed -i 's/BUG: u8 = 1/BUG: u8 = 2/' tests/scenarios.rs
    run adds --seeds 2 --known known.toml
}
[ "$(second_bug)" = 100 ] || broken "the control: $(tail "$work/err")"
sed -i 's/    /\t/g' tests/scenarios.rs
[ "$(second_bug)" != 0 ] || wrong "the first bug's id, $(group), excuses the second"
finish

#!/usr/bin/env bash
# DE4. A node that roams behind a NAT keeps its public IP address, so a peer that pins that address passes.
. tests/open-bugs/common.sh
it=$(build roaming) || broken "it does not compile"
case=(pinned_address --build "$it" --seeds 0..2)
[ "$(run "${case[@]}" --set is_at_home=false)" = 100 ] || broken "the control: $(tail -3 "$work/err")"
[ "$(run "${case[@]}")" != 0 ] || wrong "the server that pins an address passes"
finish

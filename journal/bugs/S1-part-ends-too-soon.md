# S1. A search stops varying a datagram or a fault when its part ends

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

With a part of 500 ms, searches were complete and passed although the failure needed only a copy that came 1 s late, a partition of over 1 s, or two
datagrams that arrived after the part. `guided` found each.

## Cause

Once the part had ended, a pending event started no transition, and took the earliest time that was left.

## Fix

After a part, the recorder places nothing new, and goes on up to a horizon by which everything that the part left open must have happened. That
includes a timer which a varied datagram has set, if it is no longer than 2 s or the longest fault. Longer ones are left out, since a session's expiry would
have the whole run searched.

The first try stopped at the last open event. Which event is last depends on the order of independent ones, so every transition after the part had to
be ordered with all others. The tutorial's search then had not ended after 100 s. With a horizon that is an event of its own, the reduction still
applies.

The tutorial's search now takes 4,606 attempts, where it took 532. Most of that is this fix, since its handshakes are still in flight when its part
ends.

## Test

`parts::a_datagram_or_a_fault_is_varied_after_its_part_has_ended` and `a_timer_that_a_varied_datagram_has_set_is_varied_with_it` in
`crates/seedbed/tests/exhaustive`, and the generated scripts there.

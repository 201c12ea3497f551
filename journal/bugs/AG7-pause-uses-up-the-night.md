# AG7. A paused leader counted an outage against `--for`

Status: fixed

Found by the tester who checked clients' records.

## How it showed

With one follower dead, the leader was paused for 13 s of a night of 12 s. The night was green, once with a single verdict.

## Cause

The time used was the time since the leader took the sweep over, whatever it had been able to do meanwhile.

## Fix

The time is summed tick by tick. A gap counts for 0.5 s at most, and the sum stays within 3 s of what the ledger has stored. So a
leader that cannot write uses up no night either. A night is longer than asked if commits take over 1.5 s, or ticks over 0.5 s.

## Test

`time_in_which_the_leader_is_paused_or_stores_nothing_does_not_count_against_a_limit`.

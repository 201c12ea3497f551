# BK6. Each change of leader added up to a minute to the ledger's clock

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**How it showed.** After four elections, a sweep with 150 s left was deleted in 51 s.

**Cause.** A new leader also counted the time in which it had followed.

**Fix.** Only the steps of up to 5 s throughout which it led are counted.

**Test.** `changes_of_leader_do_not_put_the_clock_ahead`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now, without its control.

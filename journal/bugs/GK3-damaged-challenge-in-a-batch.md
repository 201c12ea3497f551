# GK3. A node was blamed for refusing the answer to a damaged challenge

Status: fixed

**Found by** a developer of the discovery kit, a model. Class: wrong failure.

**How it showed.** The `discv5` crate failed `valid-handshake-accepted` at seed 2210, in the unlisted group `1c56d4fdf1`. K50's batches had made that possible without `preempt`.

**Cause.** Its peer read a damaged challenge and the true one in one batch, and answered the first. No check sees a damaged datagram, so the handshake was taken to answer the true one.

**Fix.** A damaged or forged challenge counts among those that a batch may hold.

**Test.** `a_handshake_may_answer_a_damaged_challenge_that_was_read_with_the_true_one` failed without the fix. That seed then passed.

# JM2. With retries, the `discv5` crate was red under a wide id

Status: fixed

**How it showed.** With `request_retries(2)`, one dropped datagram failed 37 of 400 runs, in group `f140253b14`.

**Fix.** The failures are true, and are now the finding `retry_repeats_handshake`, with two narrow phrases. Dropping `survives_one_loss` would have been simpler, but that promise is what catches release 0.11's bug.

**Test.** `a_request_whose_handshake_is_sent_again_has_a_group_of_its_own`.

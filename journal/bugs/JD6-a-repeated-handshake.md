# JD6. A repeated handshake was taken for the answer to a new challenge

Status: fixed

**How it showed.** With `request_retries(3)`, 2 of 356 runs failed `valid-handshake-accepted`. A challenge had woken a node whose retry was due.

**Fix.** A tapped node's handshake answers a challenge only when its bytes first leave.

**Test.** `a_handshake_that_is_sent_again_does_not_answer_the_challenge_that_woke_its_sender`.

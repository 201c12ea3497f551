# AN1. A node that never answers the request inside a handshake passes the stock scenario

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A copy of the reference node that accepts each handshake and drops its request passed 500 of 500 runs. The retry was answered 500 ms later.

**Cause.** `delivery-handled` listed the kinds of datagram that owe an answer, and a handshake was not one.

**Fix.** A handshake owes an answer once the node shows that it accepted it. Holding the node to every valid handshake would report each refusal twice, since
`valid-handshake-accepted` judges those. A tap shows acceptance only when the keys are first used, which for this bug is the answer to the retry, so the debt
is kept until then. For a node that reports no handshakes, answering what was sent after the handshake shows it. A handshake that carries a reply owes nothing.

Two like gaps went with it. A prompt answer to an excused datagram, such as a copy, paid for an earlier one that was ignored. And a challenge of a node that
reports no handshakes never counted as answered, so it excused that peer's requests for all of `challenge_expires_within`.

**Test.** These failed without the fix: `the_request_in_an_accepted_handshake_is_answered`,
`the_answer_to_a_retry_shows_that_a_handshake_was_accepted_and_its_request_ignored`, `a_prompt_answer_to_a_copy_does_not_make_up_for_an_ignored_request` and
`a_challenge_excuses_nothing_once_the_request_in_its_handshake_is_answered`.

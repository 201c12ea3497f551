# X8. A request got another request's id

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** The crate failed `reply-matches-request` when a commanded ping met its own, or an equal command.

**Cause.** The log does not say which of two equal requests has which id. Separately, the kit took every answer after a stall to be for the
datagram that arrived last.

**Fix.** Equal commands that wait together all start at the first line of the log, with no id. Starting each at its own line was tried, and
one then began after its reply had arrived. A commanded PING or TALKREQ loses its id when the tap sees an equal one. Those requests are not
paired with answers. An event is tied to the last datagram only if that came from the peer concerned, and no stall has just ended.

**Test.** `a_commanded_ping_may_coincide_with_the_crates_own`, `two_equal_commands_may_be_logged_in_either_order` and
`after_a_stall_an_answer_need_not_be_for_the_datagram_that_arrived_last`. The tester's case fails on 4d099a0; this test was not run against
that code.

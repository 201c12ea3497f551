# AA18. The stock checks miss an ignored first request in a slow node, a wrong ban of a stranger, and a slow or early leak

Status: limit

**Found by** a reader of the project's journal of bugs and its manual, a model. It was only read.

**Fixed.** Two of the five. Their tests are their first cases, and fail without the fix.

| Miss | Fix | Test |
| --- | --- | --- |
| Any datagram of the peer backed a claimed success | It must be of a kind that can be the reply | `only_a_datagram_that_can_be_the_reply_backs_a_claim_of_one` |
| After a stall, any old own record would do | It must have been in use since the request began | `a_stall_excuses_only_an_own_record_that_was_in_use_during_the_request` |

**What is left.** In each, a correct node can give the same log.

| Miss | The correct node with that log |
| --- | --- |
| A node that never answers at once ignores a request, and answers its retry within `command_deadline` of the first | One that is busy until then, and answers both with one reply. It keeps its promise |
| A wrong ban of a peer that is not ours | One whose peer did send something bad. The kit reads no packet, and cannot trust that peer's labels or events |
| A leak that stays under `Costs::memory_growth`, or is over before the calm tail | One whose cache fills to a bound. A run has an end, so some leak is always too slow for it |

The first is a blind spot of one occasion, and not of a sweep. A copy of the reference node that handles each datagram 200 µs late, and ignores the request in each handshake, fails at seed 0 with the
default `command_deadline`, where a retry is lost. That is now `a_slow_node_that_waits_for_a_retry` in `.ci/variants`. It was caught before too.

Demanding a reply for each retry would catch the rest, and fail the busy node, which `a_prompt_answer_to_a_retry_does_not_make_up_for_an_ignored_request` has. That test and this bug's case differ
only in when the retry comes. One reply no longer pays for two different requests ([BN4](BN4-first-part-sent-for-every-part.md)).

**Test.** Expected to fail: `tests/open-bugs/kit/AA18`, for the first.

Class: wrong pass.

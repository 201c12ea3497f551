# AA18. The stock checks miss an ignored first request in a slow node, a wrong ban of a stranger, and a slow or early leak

Status: open

**Found by** a reader of the project's journal of bugs and its manual, a model. It was only read.

**Fixed.** Two of the five. Their tests are their first cases, and fail without the fix.

| Miss | Fix | Test |
| --- | --- | --- |
| Any datagram of the peer backed a claimed success | It must be of a kind that can be the reply | `only_a_datagram_that_can_be_the_reply_backs_a_claim_of_one` |
| After a stall, any old own record would do | It must have been in use since the request began | `a_stall_excuses_only_an_own_record_that_was_in_use_during_the_request` |

**What is left.** No fix has been tried for these.

- A node that never answers at once can ignore a request, and answer its retry within `command_deadline`. Since [BD3](BD3-useless-answer-passes.md), an answer to another request no longer hides that.
- A wrong ban of a peer that is not ours.
- A leak that is slow, or over before the calm tail.
- The mutants that survived were not run again.

**Test.** Expected to fail: `tests/open-bugs/kit/AA18`, for the first.

Class: wrong pass.

# FK1. A node was blamed for a stray reply when its tapped peer stalled between two parts

Status: fixed

**Found by** a developer of the discovery kit, a model, in a sweep of the `discv5` crate with two workers and `preempt`.

**How it showed.** Four runs of 500 failed `reply-matches-request`, in the group `e6c28b5378`.

**Cause.** A tap reports an answer at its last part. The peer stalled after the first, so that part had left before the answer that it belongs to. JD3's fix covered only an
answer that was still unfinished when the request ended.

**Fix.** After such a stall, a part that the tap has labelled with the request's number is of its answer. Another request's part still fails.

**Test.** `a_part_that_left_before_a_stall_is_of_the_answer_that_the_tap_reports_after_it` failed without the fix.
A sweep of 320 seeds that had shown it four times was run again, and did not.

The excuse was still too wide while the answer was unfinished: any reply then passed. It now needs a part of that very request to have arrived, and no longer needs a stall, since a pause can split a turn too.
`a_tapped_peers_stall_or_pace_excuses_only_the_requests_own_parts` failed without that, and `nor_does_it_excuse_a_part_for_an_earlier_request_with_the_same_id` has the other bound.

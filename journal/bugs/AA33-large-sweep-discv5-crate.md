# AA33. A large sweep of the `discv5` crate can be red for a known defect under an unlisted group, such as `24ebdecd1e`

Status: open

**Found by** a reader of the project's journal of bugs and its manual, a model.

**Fixed.** `mixed` was red in 12 of 400 runs, under `6bf9e5c99e`, `ca3f174bac` and `0f8d5a139b`. All were `first_part_only`. The reference node had answered two requests at one
instant, and its labels do not say whose a part is, so the other reply's parts chose the phrase. The reply's records now do, and the same 400 runs are green. Labelled parts
of two replies in one batch were confused too. `the_parts_of_another_answer_of_the_same_instant_do_not_split_that_group` and
`nor_do_those_of_another_labelled_reply_that_came_in_the_same_batch` fail without the fix. `80f53c9b58` did not show in about 5,000 runs.

**What is left.**

- With two workers and `preempt`, one run of 320 had `24ebdecd1e`. Its story looks like `request_stranded`, with the crate's own ping taken for the commanded one.
- `waiting_peer_never_pinged`, and requests that fail with one that `opener_fails_requests` cost, have no phrase and no entry since [AA19](AA19-shipped-discv5-list-has.md). Neither showed in those runs.

**Test.** Expected to fail: `tests/open-bugs/kit/AA33`.

Class: wrong failure.

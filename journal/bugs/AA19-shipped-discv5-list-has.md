# AA19. The shipped `discv5` list has wide ids, which hide any new bug of that check behind another failure or a stall

Status: fixed

**Found by** a reader of the project's journal of bugs and its manual, a model. It was only read.

**Cause.** After a stall the kit said only that, since the arrivals no longer show what the node has read. So two ids of the list covered any cause. Two more were wide ids.

**Fix.** All four have left the list.

- A reply that holds just the records of the first part to arrive has the phrase of `first_part_only`, with or without a stall.
- An old record has the phrase of `old_record_overwrites_new` if its owner's challenge or handshake arrived during that stall.
- Anything else after a stall keeps the old phrase, which is now red.

With two workers and `preempt`, 500 runs had 67 failures with the old phrase, and 320 shorter ones then had none. No run of about 5,000 needed the two wide ids.
A larger sweep may meet their defects unlisted, which is [AA33](AA33-large-sweep-discv5-crate.md).

**Test.** `after_a_stall_a_reply_of_just_its_first_part_is_told_from_any_other` and `after_a_stall_a_sessions_old_record_is_told_from_any_other` fail without the fix.

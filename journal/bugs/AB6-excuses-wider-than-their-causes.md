# AB6. Fixes of the kit's false alarms excused more than their causes

Status: fixed

**Found by** an audit of earlier fixes, by a model.

**How it showed.** Each had switched a rule off for a whole class of runs, where a wrong node then passed too.

**Cause.** The excuse named the fault or the kind of peer, and not what that had done.

**Fix.** Seven are narrowed.

- A peer that is not ours excuses an early timeout only if such a peer has lately sent a part.
- A stall excuses a reply that no answer accounts for only while the peer's answer is unfinished.
- An answer that is longer than the node reads counts as far as the node must read (two excuses, in `history/wire.rs`).
- A tapped lookup may return a made-up id only if it asked that id, or the tap could not read something.
- The allowance of requests for upkeep follows the table's real size, and not the largest possible.
- An eviction during a lookup no longer excuses its use of a filtered, made-up id.

Two stay. A node can hold an old record for any length of time, and that excuse ends at the next pong. What a table's filter lets in is judged by `defences-kept/filter`.

**Test.** `a_peer_that_is_not_ours_excuses_an_early_end_only_by_sending_parts`, `a_stall_excuses_nothing_once_the_whole_answer_has_left`, and new tests in `history/wire.rs`, `checks/settles.rs` and `checks/defences_kept/tests.rs`.

# DO3. A ban was owed for a reply that the node could not read

Status: fixed

**Found by** a sweep of 4,000 runs of the `discv5` crate among 50 to 500 nodes, which a model read. Class: wrong failure.

**How it showed.** Seed 917002255 of the repaired crate, with 65 nodes, failed `defences-kept`.

**Cause.** The node had lost the session, and challenged the reply. The tap still had the keys.

**Fix.** The ban begins when the node reports having read the reply, or else if it does not challenge it. See [the decision](../what-a-node-has-taken.md).

**Test.** `a_ban_for_wrong_distances_is_owed_only_for_a_reply_that_was_read` fails without the fix. The seed passes, with the same datagrams.

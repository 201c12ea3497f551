# DO11. A record rose and fell unseen by the adapter

Status: fixed

**Found by** a sweep of 4,000 runs of the `discv5` crate among 50 to 500 nodes, which a model read. Class: wrong failure.

**How it showed.** Seed 917003030 of the unchanged crate, with 51 nodes, failed `answer-true` for a record that its table had in fact held.

**Cause.** A reply raised the record and `old_record_overwrites_new` lowered it, before the adapter's task ran.

**Fix.** The crate logs a new session just before it stores that record. The adapter looks at the peer's entry from within that line.

**Test.** `old_record_overwrites_one_of_the_same_batch` fails without the fix. The seed now fails only under listed groups.

**Cost.** With workers, the adapter takes a lock more, so runs with `preempt` change.

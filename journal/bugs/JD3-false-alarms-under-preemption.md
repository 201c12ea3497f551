# JD3. The stock checks raised false alarms under `preempt`

Status: fixed

**How it showed.** The `discv5` crate, with its known defects repaired and up to two workers, failed 55 of 1,468 runs with `preempt` and the other hazards added.
Each shrunk story was read, so the causes are model-labelled.

| Group | Cause | Fix |
| --- | --- | --- |
| `e6c28b5378`, `reply-matches-request` | A tap reports an answer at its last part, and the sender stalled after the first | Records are not compared if a tapped peer stalled, or failed to send, during the request |
| `7d0bbb076b`, `b6ffbeda46`, `answer-true` | The table or the record changed during a stall, after the answer was chosen or before the record was installed | As a stall ends, the table must have been the same since the request began, and an older own record will do |
| `7d0bbb076b` again | The crate announces a record before it stores it, and the adapter's thread looked in between | With workers, it looks again when the crate logs a lookup's reply or an answer |
| `4e80ccfffa`, `a6585a5b9a`, `baacf231b2`, `valid-handshake-accepted` | After a stall the node accepted a handshake unseen. It then answered under other keys, or refused a copy | Both are excused after a stall |
| `d05c8c035b`, `defences-kept` | A banned peer's datagram woke a node whose ping to it was due, and that ping lifts the ban for a moment. This needs no stall | Such a datagram is not surely unsolicited |
| `a3026cd576`, `settles` | The repair of `first_part_only` leaked parts | The repair frees them |

By reading, the adapter's `Learn` could also overwrite a record that a worker had just stored. It is now one step, and has no test.

**Not traced.** `47cf0ce987` showed once, and may be the adapter's early look. `7d4be1a187`, a lookup that found nobody, was seen once in an earlier build when nodes swapped addresses.
It did not return in 3,956 runs aimed at it.

**Tests.** Each check has a unit test for its row. The adapter's is `the_table_is_reported_truly_under_preemption`.

# TH4. A node that discards a partial reply's records passes, if it calls the reply partial

Status: fixed

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A node that ends such requests as `Partial([])` passed 16 of 16 seeds.

**Cause.** The rule fails only `Reply::Missing`.

**Fix.** The plan was to compare the records with the parts that were delivered, but no event says where one part's records end. So the rule
demands what follows from any split: a record for each part that arrived, the answer's first record if the first part did, and its last if
the last did. A part counts only if it is long enough to hold a record, and a node may drop its own record. If the peer answered more than
once, a correct node may have started again at any part, so only one record is demanded.

A node that keeps the first and last records and drops some between them still passes. An event with each part's records would show that, but
it would change every log, and every node that emits `Answered`.

**Test.** `a_partial_reply_holds_the_records_of_its_parts`, and `partial_replies_emptied` in `.ci/variants`. Both failed without the fix.

# TH4. A node that discards a partial reply's records passes, if it calls the reply partial

Status: fixed

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A node that ends such requests as `Partial([])` passed 16 of 16 seeds. After a first fix, one that drops only the second record passed 64 of 64.

**Cause.** The rule failed only `Reply::Missing`. No event says where one part's records end, so the first fix demanded only what follows from any split: a
record for each part, and the answer's first and last records if their parts came. If the peer answered twice, one record was enough.

**Fix.** The kit knows the length of every record and of every part. Filling the parts in order, from the front and then from the back, gives the records
for which no other part has room, and a partial reply must hold those. That is a bound and not a guess, so padding cannot get a node blamed. In discv5
it places every record, since a part adds about 105 bytes and the shortest record has 119. Of several answers, the node must keep what came of one.

An event with each part's records was not chosen: it would change every log, and a node that did not emit it would still pass. In a protocol that pads its
parts, two splits can give the same log, so no check could place their records.

**Test.** `a_partial_reply_may_lose_no_record_of_any_part` and `a_partial_reply_holds_the_records_of_its_parts`. Both failed without the fix.

# L8: One flipped bit aborts every start, and is never repaired

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** A bit in a table's list of blob files made the first compaction panic, at every start.

**Cause.** That list has no checksum of its own, and only a compaction reads it.

**Fix.** A start compares every table with the checksum that the manifest has for the whole file, before fjall opens anything.
That reads the tables twice. A panic while the store opens was always meant to count as damage, but the program aborted on any
panic; it now lets that one unwind. The second part has no test, since no known damage reaches it.

**Test.** `a_flipped_bit_in_any_part_of_a_table_is_damage`.

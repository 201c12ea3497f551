# BE5. A flipped bit in purged data stops a lone coordinator every 10 minutes, although each start finds it sound

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model. The fix of AA24 caused it.

**Promise.** "A start reads all of its data" (docs/operations.md), and a coordinator exits "if it is the only one and its data is damaged"
(docs/internals/ledger.md). A lone coordinator need not survive a bad disk, but here it has lost nothing, and its two checks disagree.

**How it showed.** One bit was flipped in a purged entry of the log. The coordinator exited with `is damaged, and there is no other copy`. Started again,
it served every verdict and gave a backup. With the bit flipped before a start, it served for 600 s, exited in the same way, and started well again.
0.4.0 goes on serving. By the code, a coordinator with peers sets its whole sound copy aside for such a bit.

**Control.** If the byte is written unchanged, it goes on.

**Cause.** `Scrubber::check` hashes a whole file of large values, with its dead ones, and gives `Damaged`. A start (`inspect::damaged_file`) leaves those
files out and checks only live rows. `Scrubber::new` then marks the file as checked.

Class: crash. One flipped bit in bytes that nothing needs.

**Fix.** After a bad file of large values the store opens again, which checks every live row. If that passes, the process accepts the file until it
changes again.

**Test.** `damage_to_a_value_that_was_purged_costs_one_opening_and_no_more`. The tester's case is right now.

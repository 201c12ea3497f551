# BQ4. An answer to a newcomer's first FINDNODE was never compared with the table

Status: fixed

**Found by** a tester of the discovery kit, a model. Class: wrong pass.

**How it showed.** A copy of the reference node gives no records to the handshake that first stores its asker. It passed 200 of 200 seeds.

**Cause.** Any change to the table at that instant excused the whole answer. And a peer that was stored just after its pong did not count as having answered.

**Fix.** A change excuses only its own entry. A record that the table lacks is excused by an eviction. A request that succeeds at the instant at which its peer is stored counts for the new entry.

**Test.** `a_change_to_the_table_excuses_only_the_entry_that_changed` and `a_peer_that_is_stored_for_its_pong_is_owed_in_answers` failed without the fix.
The tester's script was run again, and is right.

# BW2. A leader whose entries stall does not step down if one of the peers that it lacks refuses connections

Status: fixed

**Found by** a tester of the fixes, a model. Class: hang.

**Promise.** P36, and ledger.md: "A leader whose heartbeats arrive and whose entries keep stalling, as when its links lose every large packet, steps down after about 10 s."

**Caused by the fix:** no. It is a case of BR8 that 81a4f8c2 leaves open.

**How it showed.** Of five coordinators, one is killed, and the leader's links to two others lose every large packet. The three living followers have sound links among them, and are a majority.
A sweep of 200 runs had not ended after 75 s: `leading in term 1; writes are waiting, and none has been saved for 74s`. 2 of 2.

**Control.** If that one is paused instead of killed, the leader steps down and the sweep passes.

**Cause.** `note_failed_append` counts only `WireError::Silent`, and `do_appends_keep_stalling` wants three such peers of four. A dead process refuses or closes the connection, so it counts as one that takes entries.
By reading, so do a peer that is rejoining or answers `Unavailable`, and a retired one. Peers that take no entries for any reason could be counted, provided that at least one stalls.

**Fix.** The leader counts the peers that do take entries: those that follow it, and to which appends neither stall nor are withheld. It steps down if some peer stalls and those are no majority.

**Test.** `a_leader_whose_entries_stall_is_replaced_whatever_keeps_another_peer_from_taking_them`, beside a peer that is dead, cut off or rejoining. It failed before the fix. The tester's case is right now.

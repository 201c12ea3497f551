# BU4. A node that sends its first part N times still passes if its labels state the total and not the place (what is left of BN4)

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model. Class: wrong pass.

**Promise.** "Every part of it leaves" (`delivery-handled/request`), and "a part that leaves twice counts once". `Label` says that zero means "not stated" in each number, and the kit accepts a place of zero.
The guide does tell an author to give the place and the total, so this is an adapter that does less than it is told, and gets no word of it.

**How it showed.** `handshake-same-part`, with `part(0, N)` as its labels, passed 100 of 100 and 64 of 64 runs with every report on, and exit 0.

**Control.** With places in its labels the same node fails at seed 1. So does one that numbers the repeats 1 to N, and one that sends only its first part with neither number. The correct node without places passes 24 runs.

**Cause.** `Replies::lacking` takes every part with place zero for a new one, so `completes_reply` counts datagrams, as before the fix. Such a run is not marked as unjudged.

**Did the fix cause it?** No, the fix of BN4 and BQ2 left it. The kit before it passes the node too (16 runs).

**Fix.** Parts without places are encrypted afresh, so only their receiver can tell whether they differ. If just enough leave as their answer is reported, they are now followed to the asker in the order sent, and it must get a whole reply.
If they leave later, or more leave than were owed, nothing shows what they held. The sweep is then not green, and says to state the places, as the guide always did. That also covers labels with no total.

Refusing every label without a place was simpler, but would have turned red a correct node whose replies can be judged.

**Test.** `parts_that_state_no_place_are_followed_to_the_asker_or_are_a_blind_spot` failed without the fix. The tester's nodes are `one_part_for_all_without_places` and `parts_without_places` in `.ci/variants`.
The correct one passed 200 runs. The tester's script was run again, and is right.

# TS6. Copies of one challenge made the tap forget another

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** In 1 of over 8,000 tapped runs the correct node failed four checks. It had repeated one challenge for each of 32 late
datagrams, as the specification says, while the answer to another was on its way.

**Cause.** The tap keeps a peer's latest 32 challenges, and kept copies too.

**Fix.** An equal challenge only moves to the end of its list, in all three lists. It costs nothing.

**Test.** `copies_of_one_challenge_do_not_push_out_another`. It fails if the fix is undone in any one of the three lists. The tester's script was wrong before and is right now.

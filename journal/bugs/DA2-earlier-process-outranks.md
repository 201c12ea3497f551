# DA2. An earlier process outranks its successor

Status: fixed

**Found by** a reader of the manual, and shown by a tester, both models, in 0.6.0.

**How it showed.** 2 hung, the other disks were rolled back, and 2 was replaced on a machine whose clock was behind. After a green sweep the move was undone. The old 2 and a lagging 3 served without the sweep.

**Cause.** A higher rank that answered at its address counted with no rejoin, and the rank came from the clock.

**Fix.** Two processes that run count each other only if one has [met the other](../replaced-processes.md) in its rejoin. Otherwise both rejoin.

**Cost.** A rejoin begins again if its answers name different ranks, as when two start at once.

**Test.** `a_process_whose_higher_rank_was_forgotten_rejoins_before_it_votes`.

# TO7. Among 150 nodes, `--adapt` confirmed a race that had only moved

Status: fixed

**Found by** a tester of the fixes to adapted replays.

**How it showed.** After a two-step save was moved by a second, 2 of 14 files passed, although fresh seeds still failed. Among 30 nodes all
12 files failed again.

**Cause.** [TI4](TI4-adapt-passes-a-race-that-moved.md)'s fix tried faults at other times within 400,000 events, which here is five to ten attempts, and the moves that
were never tried raised no doubt. The size was only half of it. Both files that passed had run out of shrinking, with 11 and 77 decisions, so those few attempts went to strays.

**Fix.** Trying every move was rejected by arithmetic: the node has about 12,000 inputs, and an attempt has 70,000 events. Calling the rest stale would refuse every true fix of that size.
So the failure's own build measures which moves matter, as it does for random values. It drops each fault in turn, and ignores those that are not needed. For each of the others it finds, by
galloping over the node's inputs, the stretch in which the fault still brings the failure about: the sort of input that opens it, and its width.

Changed code must then pass a move into every such stretch that it has, up to twice the failure's time and 6 s. A wide stretch needs few moves. If 1,000,000 events allow, every sort of input counts as an opener.
If the moves that are due would take over 200,000,000 events, or measuring does, a pass is stale. The guessed moves still go first, since they find most races at once, and they now take steps before datagrams.
A command's moment in its span is moved like any fault.

**Cost.** Artifacts gain an optional field. The true fixes of 15 defects of the reference node, one failure each among 20 nodes, were all confirmed before and after. They took 72 processor seconds in all before, and 75 after, on a loaded machine. A file without a measurement gets 200 guessed moves, within 50,000,000 events, and may still pass: that is in [TR2](TR2-rare-luck-passes.md). A
true fix that is stale for its size is in [TR3](TR3-true-fix-is-stale.md).

At first every `--adapt` measured before it tried the schedule, and a stalled one of 20,000 decisions spent the whole budget: CI hung in `size::a_shrink_that_stalls_still_gives_a_small_artifact`. Now nothing is measured while the stored schedule still fails, and
a schedule whose faults times its events exceed 50,000,000 counts as unmeasured at once.

**Test.** `edits::a_race_that_has_moved_to_one_of_many_like_inputs_is_found_or_leaves_a_doubt`. It fails with the command of a4b9cde2. Of the tester's five files, two passed before, and all fail now, in 5 to 17 processor seconds. All five confirm the true fix, in 5 to 33.

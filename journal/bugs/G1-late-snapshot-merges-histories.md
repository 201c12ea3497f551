# G1: A snapshot that arrives late merges two histories

Status: fixed

**Found by** a tester of suspected losses.

**How it showed.** A snapshot was on its way to a blank coordinator when its source restarted on an old disk, and began a new
history with the third. The copier then followed, with the lost sweeps in place of new ones.

**Cause.** The rule looked for a fork only in the surveys from before the copy.

**Fix.** After any copy the rule surveys once more. If no peer has restarted, no disk has gone back, and the earlier surveys
stand. Otherwise it begins again, and finds the fork. Beginning again after every copy would never end under load, since the floor
keeps rising.

A rejoin that copies takes one more round trip, and waits if a peer dies just then.

The new round also stops the story of the shortcut `TrustSkipper`, so that story now hides restarts, both with the shortcut and
without it. At first only the shortcut hid them, and a tester saw that the story would then pass with the real rule removed. No
story is known in which that rule alone is still needed; it stays.

The longer time between copying and opening showed a gap in the seeded histories: their coordinator, unlike the real store,
accepted a partly copied history of another size. It now refuses as the store does.

**Test.** `a_snapshot_that_outlives_its_history_does_not_join_the_next`, which also shows the merge when restarts are ignored.

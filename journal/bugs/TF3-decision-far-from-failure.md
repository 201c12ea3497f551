# TF3. An edit hides a bug from its schedule, if the decision lies far before the failure

Status: fixed

**Found by** a tester of the fixes to verdicts and regressions.

**How it showed.** A duplicated deposit without a label was counted twice, and checked 10,000 datagrams later. After an edit that sends a
greeting first, `--adapt` passed 3 of 18 schedules, with the bug still there. With 100 or 1,000 datagrams between, it passed none.

**Cause.** K4's fix asked whether a datagram may have moved only of an artifact's last 1,000 events, and took no answer for no. By reading, the same held for
a labelled datagram that was duplicated, for one that a step waits for, and for a choice that took its first option: the key events need not have any of them.

**Fix.** An artifact now has the *referents* of its shrunk schedule: each named datagram's link, label and length, how many like it its turn and its link
had, and the text of each choice. The same code takes them from the failure's log and from the changed one.

Our first plan was to answer from the key events. They have a decision's datagram, but not the rest of its turn, so every turn that sends two datagrams without a label
would have been stale on its true fix. That is what a file of an earlier release gets: its counts are lower bounds, which can make it stale and never a pass.

It costs about 25 bytes for each decision, by reckoning.

**Test.** `trials::a_decision_long_before_the_failure_is_compared_too`. It reads the new field, so it cannot be compiled without the fix. The tester's case was wrong before.

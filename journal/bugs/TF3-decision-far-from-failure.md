# TF3. An edit hides a bug from its schedule, if the decision lies far before the failure

Status: open

**Found by** a tester of the fixes to verdicts and regressions.

**How it showed.** A duplicated deposit without a label was counted twice, and checked 10,000 datagrams later. After an edit that sends a
greeting first, `--adapt` passed 3 of 18 schedules, with the bug still there. With 100 or 1,000 datagrams between, it passed none.

**Cause.** By reading: K4's fix asks whether a datagram may have moved only of an artifact's last 1,000 events, and takes no answer for no.

**Fix.** None yet. The key events have the send and its length, so they can answer.

**Test.** Expected to fail: `tests/open-bugs/regressions/decision-far-from-failure.sh`.

# TR3. A true fix can be stale, and so would any fresh failure be

Status: fixed

**Found by** a reading of the README's limits, which had it without an id.

**How it showed.** A node tears a write for one id in 16. Its fix changes which writes a crash finds, and the schedule was stale.

**Cause.** Each try varied one thing, so [TL1](TL1-torn-write-that-needs-luck.md) had to refuse such a schedule.

**Fix.** A fourth kind of salt varies the nodes' values and the crashes' writes at once. It is measured only if each of the two matters, and tried only if the crash finds other writes.

**Cost.** The odds multiply. A bug of 1 in 256 and 1 in 4 takes about 5,000 tries to measure, and its fix 15,000.

**What is left.**

- Values that come fewer than three times in 15,000,000 events. That is about 1 in 5,000 in a short run, and far less rare in a long one. [TF4](TF4-real-fix-stays-red.md) shows that the logs cannot tell such a fix from one more draw, and
  more events only move the limit.
- A torn write that also needs a value of the scenario's, if that now draws others.
- Very rare ties, if the fix changes the ids of events (TR2). A race whose moves would take over 200,000,000 events (TO7). A poll of something that the transcript or the pace does not show, or one whose scenario has gained a command since (TO2).

In each of these the harmless edit and the fix look alike, and stale is the true answer to what is known. The cost is a red test.

**Test.** `trials::a_failure_that_needs_a_value_and_a_torn_write_outlives_an_edit_of_both_but_not_its_fix`. It fails with the command of a4b9cde2. An older test had demanded that such a fix be stale. It now does so for a pair that is too rare to try.

**Fixed at its root.** Fresh runs vary everything at once, and are measured for two minutes of processor time or for `--effort` (see [rediscovery](../rediscovery.md)). If that is too little, `seedbed keep --confirm` turns the test green.
Test: `trials::a_failure_that_is_too_rare_to_measure_is_red_until_its_fix_is_confirmed`.

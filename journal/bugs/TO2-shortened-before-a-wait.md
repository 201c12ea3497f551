# TO2. A shortened scenario counts as a fix if it ends with a wait

Status: fixed

**Found by** a tester of the fix of TI6.

**How it showed.** A bug showed at 40 s of `run_for(60s)`, which a command and a wait followed. With 30 s, `--adapt` passed, `--bisect` called the commit good, and the kept regression was green.
So it was with a loop of fewer rounds, with a shorter `at_most`, and with a last `check` that came sooner among nodes that kept saying new things.

**Cause.** One more wait than the failing run had ended excused any earlier end. The failing run had never reached its last wait, so every shortened run had one more. A `check` was excused by any new event before it.

**Fix.** Each of three rules mends cases that the others miss.

- The pace that TO1 added counts the pauses between two waits, and their time. As many pauses in less time are an edit. That now holds for a `check` after them too.
- A loop with fewer rounds has the pace of a poll that a fix has ended. But a scenario is a function of what it sees. So an artifact keeps a *transcript*: the time and a two-byte digest of each command, fault, event and value, and of each datagram if there is room. If the new
  run ends too soon and first differs in something that the scenario does, or by ending, the scenario was edited. Timers and ids are left out, so that the commonest harmless edits do not count as the nodes' doing. This also covers `at_most`, and loops of waits.
- The pace says whether the scenario read its view between its pauses. If it did not, fewer pauses are no poll, whatever the nodes do.

The log's own hash at each pause was considered in place of the transcript. One more timer would have defeated it, and it says nothing of a loop of waits.

**Cost.** An artifact grows by up to 1,000 remarks, about 9 KiB. A true fix is now stale if it ends a poll of something that is in no transcript, such as a node's memory, and changes nothing else. So it is if the poll reads a cell that the scenario shares with a monitor. Both are in [TR3](TR3-true-fix-is-stale.md).

**What is left.** A loop that reads the view and now has fewer rounds, if an edit also changes what the nodes say. No fix is possible from the runs: a poll that waits for that very change gives the same log and the same pace, and there the
edit is the true fix. By reading, these are left too: a shorter `at_most` together with such an edit, a plain `check` that was removed, a monitor that was removed or whose alarm was brought forward, a run whose first 1,000 events and values come before the cut, and files of earlier releases.
A rule for the removed `check` was built and [undone](TW5-check-in-a-branch.md). No attempt was made at the others. A removed monitor could be seen if an artifact said which monitor had failed.

**Tests.** `edits::a_shorter_pause_or_window_confirms_no_fix_whatever_waits_are_around_it` and `edits::a_shorter_pause_or_loop_confirms_no_fix_even_if_the_nodes_say_new_things`. Both fail with the command of a4b9cde2.

**Fixed at its root.** The transcript and the guess at polls are gone. Only a wait that is met sooner excuses an earlier end, and a lost check, monitor, command, node or kind of fault is stale too (see [rediscovery](../rediscovery.md)). The price is
that a fix which ends a poll is stale until `keep --confirm`. [XA2](XA2-easier-conditions.md) has the limit. Tests: `rediscovery::fewer_rounds_are_no_fix_even_if_the_nodes_say_other_things`,
`rediscovery::a_scenario_without_its_check_its_command_or_its_faults_is_not_good` and `edits::a_lost_monitor_or_a_raised_or_lost_deadline_confirms_no_fix`.

# ND4. "Reached" counts kills as crashes, misses a script's reordering, and counts calls in place of connections

Status: fixed

**Found by** a tester, a model. Class: false statement in a report. No release has it.

**Causes.** Crashes were counted by their entry in the log, which a kill has too. Overtaking was looked for only while `reorder` was allowed. `reset_connections` learnt only whether it had found any.

**Fix.** A crash is counted where a machine that has power loses it. The stack says how many connections it has reset. Datagrams are also followed from the first `hold`, `delay` or
`keep_order = false` on, and count when one arrives after it was overtaken, so a datagram that is held and then discarded does not.
Following them in every run would slow each datagram down, so the manual says that those sent earlier are not counted.

**Tests.** `only_a_loss_of_power_counts_as_a_crash`, `reordering_that_a_script_causes_is_counted_once` and `each_connection_that_a_script_resets_is_counted` in `seedbed-sim`. Each failed before the fix.

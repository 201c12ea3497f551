# TR2. A bug that needs very rare luck can pass for fixed

Status: fixed

**Found by** a reading of the README's limits, which had it without an id.

**How it showed.** A failure needs an order of ties that fewer than 3 of 2,500 seeds have. One more timer draws the ties anew, and `--adapt` passes.

**Cause.** A failure that is too rare to measure gets no tries. Only a lost datagram that now arrived raised a doubt.

**What failed.** The first attempt compared the order and times of the stored inputs with the new log's. It erred both ways in its first run. The input that loses a tie comes after the failure, so it is in no artifact, and 2 of 4 edits
passed. And it made the true fix stale in `a_decision_long_before_the_failure_is_compared_too`, whose datagrams cannot be told apart.

**Fix.** Ties and latencies follow the ids of events. So such a schedule is stale if the last input before its failure no longer has its id. That needs at least 500 tries under other seeds, no random value that matters, and only decisions
that can be passed to another seed. Without those conditions, most failures of a scenario that draws its shape would count as that rare, and their true fixes would be stale.

**What is left.**

- A rare value from a generator of the scenario's own, which it seeds from `sim.seed()` and hands to a node in its configuration. No fix is possible from the runs: one more draw and the true fix give the same log. Calling both stale would refuse every fix under a scenario that draws its shape so.
- Rare ties or latencies in a run of over 2,400 events, or together with a value, a kept write or a stall.
- A file without a measurement, such as one that 0.2.0 kept, gets a fixed number of tries and of moves. A large schedule that shrinking left with very many faults gets that number of moves too.
- An edit that changes two things of which the tries vary one at a time: a scenario's value and a moment, a node's value and a moment after a frequent input, or an option and a moment.
- A race that an edit has moved, if it is rare under a strategy of one's own (UA2), is with a `sim.crash` at a drawn time (UA3), or needs a duplicate or a delay of another datagram (UA5). So it is with a declared fault if the edit also changes how many inputs of that sort its node has. No attempt was made at these.
- An edit that rewords a panic, or renames a kind of datagram that the group names, and also moves the race.

**Test.** `edits::a_failure_that_needs_very_rare_ties_confirms_a_fix_only_while_they_keep_their_order`. It fails with the command of a4b9cde2.

**Fixed at its root.** The doubts above are gone. A pass now needs [rediscovery](../rediscovery.md), which has no theory of the edit, and a failure that is too rare or has no measurement is stale. What no number of runs can show is in
[XA1](XA1-edit-makes-a-bug-rarer.md). Tests: `rediscovery::a_copy_whose_race_has_moved_to_another_datagram_is_found` and `rediscovery::one_more_draw_from_a_generator_of_the_scenarios_own_is_no_fix`.

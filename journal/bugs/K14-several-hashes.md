# K14. One seed had several hashes

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** With `rdrand` on a path that one run in 50 takes, two green commands gave 2 of 100 seeds different hashes. And a scenario
that used an address of its own as an id turned 50 of 50 failures into `diverged`.

**Cause.** Only one pass in 20 is repeated. The scenario shares the simulator's heap, whose contents differ between a run and its replay.

**Fix.** The first is fixed under `run` and `cargo test`. No kernel traps `rdrand`, but the server can replace it in the executable, as it
does `cpuid`. The first use puts the instruction back, and marks the run, which is then repeated. `rdseed`, `rdpid` and `lsl` are treated
alike. Answering from the seed would be better for users, but a shared library's would still leak, and the project's tests of divergence
need one real leak. A sweep still relies on its audits.

The second is fixed for the scenario's own lines, which now have a heap of their own. That was first thought to need a switch at each of the hundred methods of `Sim`. But a
method may use the scenario's heap if it allocates the same in every attempt, and what differs is all in the scheduler, the search's recorder and the log's readers. So
about fifteen places switch to the simulator's heap. A place that was missed would give `diverged`, as before, and never a pass. The cost is two indirect calls for each
action of the scenario, and was not measured.

Monitors, conditions, a prompter's `observe` and the decoding of events have a third heap, since they run alike in every attempt. That costs two indirect calls for each. A prompter's other methods run only in some attempts,
so no heap could give them the same addresses, and a run that uses one of those is `diverged`. That is [HK1](HK1-address-in-a-prompt.md).

**Test.** `processor::a_pass_that_used_the_processors_entropy_is_always_repeated` and `outside::the_addresses_of_the_scenario_and_its_checks_are…` in the canaries.

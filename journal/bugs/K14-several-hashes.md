# K14. One seed had several hashes

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** With `rdrand` on a path that one run in 50 takes, two green commands gave 2 of 100 seeds different hashes. And a scenario
that used an address of its own as an id turned 50 of 50 failures into `diverged`.

**Cause.** Only one pass in 20 is repeated. The scenario shares the simulator's heap, whose contents differ between a run and its replay.

**Fix.** The first is fixed under `run` and `cargo test`. No kernel traps `rdrand`, but the server can replace it in the executable, as it
does `cpuid`. The first use puts the instruction back, and marks the run, which is then repeated. `rdseed`, `rdpid` and `lsl` are treated
alike. Answering from the seed would be better for users, but a shared library's would still leak, and the project's tests of divergence
need one real leak. A sweep still relies on its audits.

The second is open. A heap of the scenario's own needs a switch at every method of `Sim`, and back for every closure that it is given. Such
a run is `diverged`, and never a pass.

**Test.** `processor::a_pass_that_used_the_processors_entropy_is_always_repeated` in the canaries.

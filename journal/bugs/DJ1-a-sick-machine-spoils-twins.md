# DJ1. One sick machine spoils twin runs for good

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** One of two machines killed each attempt of the last good build. Its runs were saved as not compared, and the sweep exited 106.

**Cause.** All three tries of a twin were made on one worker.

**Fix.** A worker makes one try. If that is interrupted, the attempt is listed as the twin's, and the run goes to another machine. The leader counts those in the ledger, and marks the third lease as the last. They use none of the run's tries. A worker gets a strike only if another then compares the twin.

**Test.** `a_sweep_gives_a_twin_that_is_interrupted_three_leases_and_then_saves_its_verdict`, `a_twin_has_tries_of_its_own_which_outlast_their_leader` and `an_unfinished_twin_goes_to_another_machine_and_one_that_finishes_nowhere_benches_nobody`.

**Cost.** Each further try repeats the run, and shrinks any failure again.

# DI3. A check that fails in a twin is dropped

Status: fixed

**Found by** a tester of the fleet's records, a model. Class: false green.

**How it showed.** A check failed on one core only. The worker was moved there during the twin, and the run passed.

**Cause.** The new build executed the run again, and nothing looked at its hash or its failures.

**Fix.** The twin now follows the verdict. If the new build has another log, the verdict becomes `diverged`, and a worker raises an alarm. For a check it does so at once, since the twin may be cancelled or lost. A check that fails only under the old build's schedule is a difference.

**Test.** `a_run_that_its_twin_does_not_repeat_has_diverged`, in `run` and in a sweep, which fails on the old comparison.

**Cost.** A queued run's twin waits for its verdict.

# NQ2. `branch` says "avoided" when another failure only came first

Status: fixed

**Found by** a tester, a model. Class: false claim. It was in no release.

**How it shows.** With `pong-wrong-seq`, seed 1, delaying an unrelated ping is said to avoid the failure. The same wrong pong is still sent, but another node's failed first.

**Cause.** A branch stops at any failure, and `avoids` takes an attempt that never got there for one that escaped. By the code, the odds count it so too.

**Fix.** A branch goes on past other failures, and the simulator watches for each instance of the file's own. One that something else ends first has no answer, and counts neither way. See [the decision](../branches.md#only-an-observation-counts).

**Test.** `a_failure_that_comes_first_avoids_nothing`, which failed without the fix.

# C5. `delivery-handled` judged nothing once the faults had ended

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A node that gave up its requests early after a minute of life passed 32 of 32 runs.

**Cause.** Three conditions stopped the check, on the belief that `recovers` covers the calm tail. That sees only whole requests to live
nodes.

**Fix.** The conditions are gone. K6 gives the cost, which was measured only together with the end of sampling.

**Test.** `the_calm_tail_is_judged_too`. The tester's case fails on 4d099a0; this test was not run against that code.

# DB7. The machine's speed decided whether sharing was tested

Status: fixed

**Found by** a reader and a tester, both models. Class: a wrong pass. One build and seed gave 10 `inconclusive` and 20 `pass`, which parted at 0.300 s.

**Cause.** A pass of over 50,000 events was repeated without sharing only if it had been quick.

**Fix.** Only its events decide, and the bound is 150,000. See [the decision](../repeats-by-events.md), with its cost.

**Test.** `a_short_run_is_repeated_without_sharing_however_long_it_took` and `a_long_one_is_not_however_quick_it_was`. Both failed before.

# H23. A shared function that returned NaN was called impure

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** The run was `inconclusive`.

**Cause.** NaN differs from itself.

**Fix.** Two results that each differ from themselves are not compared. Comparing bytes would read padding. The repeat without sharing still
covers such results.

**Test.** Every node in `sharing::` also computes a NaN.

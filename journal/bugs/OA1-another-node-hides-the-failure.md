# OA1. `branch` said "avoided" if another node's value went wrong first

Status: fixed

**Found by** a tester, a model. Class: a wrong answer. It was in no release.

**Cause.** A window's failure named every node at which the value was wrong, so Bob's failure had the nodes Ada and Bob, and was not the file's.

**Fix.** A later instance names only the nodes that are new. Accepting any failure whose nodes include those sought was rejected, since a check of pairs would then see its failure in another pair.

**Test.** `a_value_that_goes_wrong_first_at_another_node_avoids_nothing`, which failed before.

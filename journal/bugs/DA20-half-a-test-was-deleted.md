# DA20. The test of a wrong number beside a key was deleted

Status: fixed

**Found by** a reader of the history, a model. Class: weakened test.

**How it showed.** The command's test that a wrong number beside a random key is not green wanted 105, then 106. Then that half was deleted, and no entry said why.

**Cause.** It is not known.

**Fix.** It is back, and wants 105 and the name of that number.

**Test.** `a_key_that_the_old_build_draws_may_differ_and_a_number_beside_it_may_not`.

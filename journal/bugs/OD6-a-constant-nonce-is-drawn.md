# OD6. A random nonce that becomes a constant is green

Status: fixed

**Found by** a tester of [the new comparison of twin runs](../twin-runs-need-evidence.md), a model. Class: false green. It was in no release.

**How it showed.** A nonce was 0 in every datagram, and the report said that the payload is drawn.

**Cause.** Only the old build was salted.

**Fix.** The new build must vary each place too.

**Test.** `a_number_that_is_no_longer_drawn_is_not_excused`. It was not run without the fix.

**Cost.** Twice the salted executions. A payload that loses one of two random parts still varies, which is the limit of DB1.

# JA2. Renaming a variable in a wait's pattern changed its id again

Status: fixed

**Found by** running the case of [U10](U10-id-of-a-wait.md), which was right on 0.3.0.

**Cause.** A wait's [site](../sites.md) is a digest of its statement's text, names included.

**Fix.** The variables that a wait's patterns bind are numbered before the digest is taken. Leaving the patterns out would have made unlike waits alike, whose ids depend on the code between them.
The check's outline cannot serve, since it is made at run time, in a crate that the attribute cannot use. Any other edit of the statement still changes the id, a new name after `let` too.

**Test.** `a_wait_keeps_its_digest_whatever_its_patterns_call_their_variables`.

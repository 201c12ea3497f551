# XB2. A listed panic or wait hid a like one in another place

Status: fixed

**How it showed.** Two `expect`s of one file in the same words had one id. A new unnamed wait above a listed one took its number, and so its id.

**Cause.** Only a panic with a stock message had a place in its id, and waits were numbered from the top.

**Fix.** Each has [a site](../sites.md). An id of 0.3.0 that is still listed covers what it always did, and the report names the id to list instead.

**Test.** `known::sites`, and `a_new_line_never_takes_the_digest_of_an_old_one`.

# YA2. A skipped field was not compared if a written one had its name

Status: fixed

**Found by** a tester of the audits.

**How it showed.** A struct skipped `errors` and renamed `total` to `errors`, or had `peers` and a skipped `_peers`. A check read the default, and passed. 0.3.0 refused both.

**Cause.** A field counted as written once it had a namesake.

**Fix.** It does not if another field could be the source of the written value. The comparison still ignores order, since a set's is chance, so a skipped list that only reorders its default is not noticed.

**Test.** `a_skipped_field_is_found_whatever_its_default_and_the_names`.

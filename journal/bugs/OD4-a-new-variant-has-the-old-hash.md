# OD4. A new variant in place of an old one is green if it takes the old one's index

Status: fixed

**Found by** a tester of [the new comparison of twin runs](../twin-runs-need-evidence.md), a model. Class: false green. It was in no release.

**How it showed.** `Throttled` was declared before `Denied`, and reported in its place. That gave "0 differed".

**Cause.** The log's hash covers bytes, which have a variant's index and not its name. Equal hashes ended the comparison.

**Fix.** The digest of labels also covers the names of the fields and variants of every event and value.

**Test.** `another_variant_is_a_difference_although_the_hashes_are_equal`. It was not run without the fix.

**Cost.** A renamed field or variant is a change, and needs an entry.

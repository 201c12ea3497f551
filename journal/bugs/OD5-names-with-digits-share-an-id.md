# OD5. Values whose names have a digit all share one id

Status: fixed

**Found by** a tester of [the new comparison of twin runs](../twin-runs-need-evidence.md), a model. Class: false green. It was in no release.

**How it showed.** An entry for `ipv4_peers` accepted a change of `ipv6_peers`.

**Cause.** A token with a digit was no word, so such a value had no name.

**Fix.** Each word of a value's name is in its leaves' subjects, with its digits. So is an event's variant.

**Test.** `each_word_of_a_name_is_in_its_subject_with_its_digits`. It was not run without the fix.

# NB8. A fixed regression was "back" because of a failure that was listed by `message`

Status: fixed

**Found by** a tester of the fixes to ids, a model. Class: wrong failure. No release had it.

**How it showed.** `the store answers: Corrupt` was kept and fixed. `Timeout`, at the same `expect`, was listed by a pattern, and the search took it for the kept failure.

**Cause.** That of [NB1](NB1-message-hides-other-messages.md). The search judges by ids, and ignored every entry with a pattern.

**Fix.** There are no patterns. An entry for that place covers the kept failure too, so the test is green and says that it is known. `keep --confirm` still finds the failure, since the two are one symptom ([K22](K22-alike-bugs.md)). The id of another site marks a like panic there as another bug, as its group's id does.

**Test.** `a_like_panic_that_is_listed_by_its_sites_id_does_not_bring_a_kept_one_back`.

# AA9. A listed id of 0.3.0 hid new panics in the same words

Status: fixed

**Found by** a reader of the journal and the manual.

**How it showed.** Another function's `expect` counted as known, with only a warning.

**Cause.** Ids without a site were still accepted.

**Fix.** They excuse no failure that has a site. The report names the refused id beside the new one.

**Cost.** Such a list is red once.

**Test.** `an_id_of_release_0_3_0_excuses_nothing_and_its_successor_is_named`.

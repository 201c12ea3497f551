# CI10. A test of overwritten files raced a flush

Status: fixed

**Found by** a run of CI.

**How it showed.** `a_store_that_is_overwritten_in_place_acknowledges_nothing_more` got `Ok` for `keyspaces/1/current`. On a busy machine it
failed 317 of 424 executions.

**Cause.** The test was wrong. A compaction ends by starting a flush, and does not wait for it. If that flush replaced `current` after the
test had overwritten it, the damage was gone, and `Ok` was the right answer.

**Fix.** The test overwrites the file again if fjall has replaced it meanwhile. Its assertion is unchanged, and applies whenever the old
bytes are still in place.

**Test.** That one.
With the change it passed 196 of 196. Another developer read it, and found it as strict.

# FR4. Files of 0.4.0 record neither a strategy's source nor a lowered limit, so an edited strategy can confirm their fix, and a replay can pass

Status: fixed

**Found by** a reader of the fixes and their entries, a model. It is what was left of BJ6 and AP8.

**How it showed.** A failure of a user's strategy that had no hash of that strategy passed `--adapt`, whatever had become of the strategy. A run that 0.4.0 left inconclusive under a low limit was replayed with the usual one, and passed.

**Cause.** A part of the test that only one side recorded was not compared. A lowered limit was stored only in the attempts' reasons.

**Fix.** If the present build has a hash of the run's strategy and the file has none, a pass is stale until `keep --confirm`. A replay reads a lower limit from the reasons, whose words in earlier releases cannot change.

**Cost.** A regression of 0.4.0 that a user's strategy found must be confirmed once.

**Test.** The end of `runs_of_an_edited_strategy_confirm_no_fix`, and `a_lower_limit_that_release_0_4_0_stored_only_in_its_reasons_is_used_too`. Both were seen to fail without the fix. Files of 0.4.0's own command were replayed too.

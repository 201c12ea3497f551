# AN5. A complete reply may mix the parts of two boots, if it holds all of one answer

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A node that counts parts afresh under new keys, but keeps the old records, passed 16 of 16 scripted runs, and 500 stock runs.

**Cause.** `reply-whole` looked only for missing records, and `reply-matches-request` took each record from any boot's answer.

**Fix.** One boot must have given all of a reply's records, whether it is complete, partial or over `parts_limit`. A boot that gave two different answers used
to excuse any reply to that request, and now excuses only one that is made of its own records.

**Test.** `a_reply_that_holds_one_answer_may_not_add_an_earlier_boots_records` and `a_boot_that_gave_two_answers_excuses_only_mixing_those`. Both failed without the fix.

# XI5. A chain of causes ended at a sync, and lost the crash

Status: fixed

**Found by** reading reports in a browser, as a new user would.

The log gave a finished sync no cause, a signal began no turn for the report, and the crash that follows an exit had no link. Each now has its link; causes are no part of the hash. `record-monotonic` names the record that the number fell from as its subject, so the faults since then count.

**Test.** `a_sync_has_the_event_that_asked_for_it_as_its_cause_even_after_a_pause`, `a_chain_leads_through_a_sync_a_boot_and_an_exit_to_the_signal` and `a_fall_is_about_the_record_that_it_fell_from`.

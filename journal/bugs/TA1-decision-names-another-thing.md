# TA1. `--adapt` confirmed a fix when an order, a choice or a kept write named something else

Status: fixed

**Found by** a tester of the core.

**How it showed.** After the parts of a reply were sent in the other order, 19 of 19 schedules with a release order passed, as did 19 of 19 with
`release_any`. After one more write, 6 of 8 with a kept write passed.

**Cause.** These decisions name their objects by position, and the test for staleness ignored them. They are drawn from the seed alone, so every
new schedule of the search repeated one draw.

**Fix.** The held datagrams, the text of each choice and the names of the kept writes are compared with the failure's log. The search also tries other seeds, for
half as many events again, if the schedule is stale or owes nothing to a strategy. The first change alone gives `stale`, and the second turns that into `fail`,
which `--bisect` needs. A stall also names its point by position. No edit leaves that comparable, a fix least of all, so only the search covers it.

**Test.** `trials::a_decision_that_now_names_another_thing_confirms_no_fix`.

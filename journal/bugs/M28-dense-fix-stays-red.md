# M28. A fix that passed under `dense` stayed red under `--adapt`

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** The fix passed 1,000 seeds, and 9 of 9 adapted schedules failed on it through a long outage.

**Cause.** The search near a schedule used `guided`, which then made long outages unasked.

**Fix.** Either of two changes ends it: long outages come only on request, and [the search uses the run's own strategy](N3-fix-stays-red.md).

**Test.** `trials::the_search_near_a_schedule_has_no_more_faults_than_its_test` has the second.

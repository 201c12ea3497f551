# N3. A fix that passed its complete search was called a failure

Status: fixed

**Found by** a tester of the core.

**How it showed.** A test claimed to survive one loss. For 9 of 10 seeds, `--adapt` failed its fix with a schedule that drops two datagrams.

**Cause.** The search near a schedule always used `guided`, which knows nothing of a search's limits.

**Fix.** New schedules come from the run's own strategy. For `exhaustive` that is the start of the search itself, within the same budget, and steps are not moved. A failure
of `plain` is now searched for with `plain`, which finds less. That was not measured.

**Test.** `trials::the_search_near_a_schedule_has_no_more_faults_than_its_test`.

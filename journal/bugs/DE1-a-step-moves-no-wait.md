# DE1. A step of the calendar moves no wait

Status: fixed

**Found by** a tester who retold public bug reports, a model. Class: wrong pass.

**How it showed.** A heartbeat in `pthread_cond_timedwait` beat on when its calendar was set back an hour. On Linux it stops.

**Cause.** A deadline became virtual time once.

**Fix.** Each step moves the deadlines of threads and timerfds that are times of the calendar. A boot that has made such a wait gets a turn at each step, so the others keep their hashes.

**Test.** `a_step_moves_only_the_waits_until_a_time_of_the_calendar` and `the_end_of_a_skew_is_a_step_too`, which failed without the fix. The tester compared the case with an emulated Linux. No test can set the host's clock.

**Cost.** Runs in which such a node meets `skew` have other hashes, and may now fail.

# UG6: A coordinator that started on a hung disk did not say so

Status: fixed

**Found by** a tester of [UC2](UC2-hang-in-a-snapshot-unnoticed.md)'s fix.

**How it showed.** It said `checking its disk` for ever, and warned of nothing. It did count as down.

**Cause.** The trial write ran beside work on an open store, and not beside the opening.

**Fix.** It runs there too. By reading, if the whole file system hangs at the start, the log says so, but `cluster status` gets no answer.

**Test.** `a_coordinator_that_starts_on_a_hung_disk_says_so`, which fails without the fix. The tester's case is now right.

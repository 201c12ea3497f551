# TB6. Two real nodes on one disk erased each other's synced writes

Status: fixed

**Found by** a tester of the clients.

**How it showed.** Both confirmed, and one value was gone.

**Cause.** There was no lock.

**Fix.** A node locks a file beside its disk, and a second is refused. A disk in a missing folder is now refused at the start, so the test
of a failed sync blocks the draft's name instead.

**Test.** `a_disk_that_is_in_use_is_refused`. The tester's case fails on 4d099a0; this test was not run against that code.

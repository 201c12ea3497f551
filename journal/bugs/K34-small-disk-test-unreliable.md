# K34: The test of a disk that fills and recovers was unreliable

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** It failed 3 of 13 times on a tmpfs of 1 GiB, waiting for a disk to fail that had not filled.

**Cause.** A compaction could free space after the test had measured it.

**Fix.** Until the follower's disk has failed, the test takes back any space beyond the round's level and sends another build. A
first form also deleted those builds and went on at 1 MiB free, which a tester found weaker. It is still ignored by default, since
it needs a small file system.

**Test.** `a_disk_that_filled_recovers_and_a_nearly_full_one_gets_its_space_back`.

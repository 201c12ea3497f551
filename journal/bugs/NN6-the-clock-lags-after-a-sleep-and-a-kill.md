# NN6. After a sleep and a kill, a plain node's clock lags for good

Status: fixed

**Found by** a tester, a model. Class: wrong pass. It was in no release.

**How it shows.** A node sleeps for 100 s, is killed and boots. Its `cx.now()` is 100 s behind what the real driver would read. After a crash it is right.

**Cause.** `NodeTable::boot` clears the time slept only after a loss of power. That suits `Instant`, but a plain node's lag should count from its process's start.

**Fix.** A plain node's lag counts from its boot.

**Test.** `each_process_of_a_plain_node_takes_its_time_from_the_calendar`.

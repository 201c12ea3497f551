# TD9. `publish` never ended if reading the value made a futex call

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A `Serialize` that called `notify_one` failed the run as an endless loop.

**Cause.** The fix of [X6](X6-publish-shared-state.md) counted a wake that woke nobody.

**Fix.** Only a wait that blocks, and a wake that wakes a thread, count.

**Test.** `processes::publishing_a_value_behind_a_lock_has_one_hash_with_and_without_a_log`.

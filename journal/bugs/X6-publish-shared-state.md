# X6. Publishing shared state gave `diverged`, or a wrong type

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** A value behind a lock that another thread held was `diverged` in 5 of 5 runs. A `DashSet` under `preempt` was read as the
wrong type in 11 of 30.

**Cause.** The value was serialised up to three times. The reading for the log could not wait for a lock, and a stall could fall between the
other two.

**Fix.** The shape and the bytes are read without preemption, and again until a round has neither waited nor woken anyone. No other thread
has then run, or wants the locks, so the reading for the log sees the same value and leaves no trace. Copying the value into a tree once was
rejected, since the log and postcard disagree on `is_human_readable`.

**Test.** `processes::publishing_a_value_behind_a_lock_has_one_hash_with_and_without_a_log`.

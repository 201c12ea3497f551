# NW2. An idle node that leaks into one container passes `settles`

Status: limit

**Found by** a tester of the small kit, a model. Class: a false pass. It was in no release.

**How it shows.** Each node appended 20,000 bytes a second to one `Vec`, and 32 of 32 seeds passed. That was before the rule for memory last changed.

**Cause.** The largest step was excused, and such a container doubles at most once while it is watched.

**Fix.** The small kit excuses no step. A table that doubles once still passes, since a node must grow in both halves of the spell.

**Test.** `an_idle_leak_is_found_although_its_vector_only_doubles`, which failed without the fix.

**Limit.** The container must double in both halves. That is likely in a node that has restarted in the outage, and less so the older a node is.

No case: a container that does not double while it is watched holds no more memory, so there is nothing to observe.

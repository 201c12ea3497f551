# UA1. An adapted schedule had its fault outside the searched part, and correct code failed

Status: fixed

**Found by** a tester of searches and adapted replays.

**How it showed.** A search found a restart inside `search_within`. After the fix, the setup was made 50 ms longer. The restart now fell in the setup, where the test has no fault, so `--adapt` exited 100 and the kept regression "failed in another way".

**Cause.** A step has a plain time, and only a search's own attempts knew of the part.

**Fix.** A replay cannot know that a part is yet to begin, so the search is asked. If a changed run of a search's schedule fails a check, and the whole search has no such failure, the schedule is stale. That holds for the stored check too, and for `--bisect`. A panic, an escape
and a deadlock still count, as does any failure if the search is cut short. After a part, [UE1](UE1-shrunk-fault-after-its-part.md) refuses the fault.

**Cost.** Such a failure now takes a search as far as its first like one. A true failure at times that the search only samples is stale, which is still red.

**Test.** `searched::a_fault_that_now_falls_outside_the_searched_part_fails_no_correct_code`. It fails with the command of db79ef47.

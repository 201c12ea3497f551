# AA35. A bounded spin is charged 16 times its real time or more, and runtimes that wake each other fail if they keep their node busy for 10 s

Status: open

**Found by** a reader of the project's journal and manual, by reading.

**Fixed in part.** Correct threads that wake each other, and rest only in waits with a timeout, failed `no-escape` after 10 s. A timeout that expires now starts a new loop, as a sleep does. That is safe because
[the rule no longer acquits](../stuck-nodes.md). The test is the job `nudges` of `busy_loops::threads_that_are_busy_in_turn_are_in_no_endless_loop` in the canaries, which failed before the fix.

**What is left.** A timeout of `epoll_wait` still does not count, since a runtime's timers go on beside a task that never ends. And a bounded loop around `spin_loop` of 100,000 rounds takes 65 ms, where Linux needs 4
([TO6](TO6-counting-spin-takes-minutes.md)). No fix was tried for either. `tests/open-bugs/scenarios/bounded-spin.sh` shows the second.

The second is the price of TO6's fix. Each round costs a trap, so true time makes a counting wait take 25 times as many, and a later start of the longer pauses would only move the limit. There was no time to try anything else.

# NP4. `settles` does not see a tokio node's timers pile up

Status: fixed

**Found by** a tester, a model. Class: wrong pass. It was in no release.

**How it shows.** A node starts three day-long sleeps a second, and passes. So do leaks of sockets, and of memory for each lookup.

**Cause.** The check counts the simulator's timers, and tokio keeps its own wheel behind one of those. Memory is compared only while no lookup is made.

**Fix.** The small kit counts a node's open files and its runtime's tasks, and compares memory and files while the same lookups are repeated. tokio gives no count of its timers, so one that has no task of its own is seen only as memory. The manual no longer claims more, and `docs/limits.md` says what is not seen, also by the full kit.

**Tests.** `tasks_may_not_pile_up`, `sockets_may_not_pile_up`, `a_lookup_may_not_leave_memory_or_a_socket_behind`.

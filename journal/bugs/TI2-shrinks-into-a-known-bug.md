# TI2. A new failure that needs a restart was shrunk into a later known one that needs no fault

Status: fixed

**Found by** a tester of the core.

**How it showed.** A listed bug broke a window at 4 s in every run, and a new one broke it at once after a restart. The new one was the own failure of 33 runs in 40. The night was green, and so was `compare`.

**Cause.** Without the restart the run still fails with the same signature, from the other bug. U4's guard questioned only the faults that the result has, and not those that it had lost. A declared restart was called
spare in the same way.

**Fix.** A failure has a *wording*: the words of its message, without numbers, ids and the names of nodes. If shrinking has changed both that and the kinds of fault, it starts again and keeps the wording. The second result is
taken if it needs other kinds of fault than the first, and did not run out of budget. A declared fault is spare only if the wording stays without it. Such a failure costs a second budget.

Keeping the wording from the start was rejected: a message often shows a state that varies, and every failure would shrink less. Keeping the time was rejected too. A restart often only brings one bug forward, and each such
bug would get a second id. So two bugs whose messages have the same words can still change places, which is [K22](K22-alike-bugs.md).

**Test.** `known::needs::a_failure_that_needs_a_restart_does_not_shrink_into_a_known_one_that_needs_nothing`.

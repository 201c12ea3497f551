# AB10. A large sweep shrinks only some of its known failures, so a new bug that looks known until it is shrunk can pass

Status: open

**Found by** a reader of the commits and the design journal.

**How it shows.** Of 1,200 small runs, the last has a failure whose listed circumstance is a coincidence. Alone it exits 100. With the others it exits 0.

**Cause.** Known failures are counted. The seed chooses some to be shrunk, and polishing takes the first of the rest, within a budget.

**Fix.** Since [AE3](AE3-more-seeds-are-green.md), a short test shrinks them all, and a larger one says how many it left out.
Shrinking all of a night's is possible, and [takes most of the night](../counting-known-failures.md#the-list-changes-no-failure), which then misses the rare bugs that more runs would find.
A sweep without its list shrinks every failure, and gives the same ids.

**Test.** `tests/open-bugs/verdicts/known-beyond-the-budget.sh`.

# BT8. An unfinished line is still lost in silence if the adapter hands its lines to another thread

Status: open

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Caused by the fix:** no. It is what 3e6f6a98 leaves of FX2, and passes at a2b645f4 too.

**Promise.** executables.md: "A line that lacks its end becomes an event when the process or the run ends", and an adapter "hears" it. The manual adds that "only the events that it emits then count", so this is at the edge of the promise, but the outcome is FX2's own, and FX2 is marked fixed.

**How it showed.** The program writes `corrupt` with no newline. The adapter's callback sends each line down an `mpsc` channel, and a thread of the adapter emits it. The `never` passes.

**Control.** An adapter that emits in the callback fails. One that sleeps there is inconclusive, as this should at least be.

**Cause** (by reading). `hear_last_line` runs the callback alone, and no thread that it wakes.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BT8/relayed-last-line.sh`.

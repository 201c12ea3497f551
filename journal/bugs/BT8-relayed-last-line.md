# BT8. An unfinished line is still lost in silence if the adapter hands its lines to another thread

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Caused by the fix:** no. It is what 3e6f6a98 leaves of FX2, and passes at a2b645f4 too.

**Promise.** executables.md: "A line that lacks its end becomes an event when the process or the run ends", and an adapter "hears" it. The manual adds that "only the events that it emits then count", so this is at the edge of the promise, but the outcome is FX2's own, and FX2 is marked fixed.

**How it showed.** The program writes `corrupt` with no newline. The adapter's callback sends each line down an `mpsc` channel, and a thread of the adapter emits it. The `never` passes.

**Control.** An adapter that emits in the callback fails. One that sleeps there is inconclusive, as this should at least be.

**Cause** (by reading). `hear_last_line` runs the callback alone, and no thread that it wakes.

**Fix.** After the callback, the adapter's threads run until all wait, while the program's stand still (`hosted/last_lines.rs`). If that brings no event, they get another second, for an adapter that polls or sleeps.
Such an event may be one of a timer that the run would never have reached. So it counts only if it holds the line's text, and otherwise the run is `inconclusive`.

An adapter that takes longer loses the line, as it would a whole one that was printed at the node's last instant.

The test also showed that the callback crashed the kernel if the thread that had run last had ended, which made correct runs `inconclusive`. That is mended too.

**Cost.** An adapter that ignores an unfinished line, and emits by a timer within that second, is `inconclusive`.

**Test.** `last_lines::an_unfinished_line_goes_through_the_adapters_own_threads` has five kinds of adapter, each with a complaint, a harmless line and an ignored one. It failed without the fix. The case was run again, and passes.

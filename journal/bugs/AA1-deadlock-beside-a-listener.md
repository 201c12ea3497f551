# AA1. A deadlock passed if another thread listened or had a timer

Status: fixed

**Found by** a reader of the project's journal and manual.

**How it showed.** Two threads held each other's locks for 30 s, while a third read a socket or slept. 20 of 20 runs passed.

**Cause.** Threads were examined only once nothing could wake any of them.

**Fix.** They are also examined [whenever a boot or the run ends](../stuck-nodes.md). A thread that can wake by itself counts as an idle holder. An attempt in which a thread then wants a lock is executed twice, to learn the holder.

**Test.** `a_deadlock_fails_whatever_the_other_threads_do` in `stuck_nodes.rs` of the canaries, which generates nodes and crosses them with stalls and ways of stopping. It failed before the fix.

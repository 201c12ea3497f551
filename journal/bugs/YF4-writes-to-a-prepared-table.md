# YF4. A shared function that wrote to its prepared table changed the log

Status: fixed

**Found by** a tester of sharing.

**How it showed.** A function that fills rows of a prepared table, or counts in one, made runs `inconclusive`. So did a node that let the addresses in a prepared table show.

**Cause.** A rehearsal compared only statics. And `prepare` used the heap of the real calls, whose free blocks depend on which calls were spared.

**Fix.** What constructors and `prepare` allocate is read-only during a rehearsal, and a write ends sharing, with a warning. In a node, `prepare` has a heap of its own.
A cache in an argument is [still open](YF11-cache-in-an-argument.md).

**Tests.** `sharing::a_function_that_writes_to_its_prepared_table…` and `sharing::the_addresses_in_a_prepared_table…`, in the canaries.

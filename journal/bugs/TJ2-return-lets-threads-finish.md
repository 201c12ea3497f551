# TJ2. A `main` that returned without joining its writer passed

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** On SIGTERM a node gave its state to a writer thread and returned. 200 of 200 seeds passed, where Linux lost the write in
199 of 200 executions.

**Cause.** [M2](M2-main-returns.md)'s fix ended the process at the end of the turn, on the argument that Linux may let the other threads run
that long. But computing takes no time, so they *always* finished. A lawful order that is the only order hides every bug in the others.

**Fix.** Where an exit is allowed, the return ends the process at once, as `exit` does. Elsewhere an effect after the return fails the run
in that turn too, and not only in later ones. A `TokioNode` that may not exit keeps the rest of its turn, because dropping a runtime waits
for its blocking pool.

**Test.** `returns::`, with the deed `write-at-once`, which fails without the fix.

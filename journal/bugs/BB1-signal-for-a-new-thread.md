# BB1. A correct musl program "touched invalid memory" if it cancels a thread that it has just started

Status: fixed

A tester of the clients and connectors, a model, found it.

**Promise.** "A program for x86-64 Linux runs as a node as it ships", including "C with static musl". The message of a crash "names the file and the function" (`docs/executables.md`).

**How it shows.** `signal-for-a-new-thread.sh`. Call `pthread_create` and then `pthread_cancel`, with no wait between them. The run fails `no-escape` with the bare words "touched invalid memory",
at site unknown, so it cannot be listed as known. A program that starts a thread and then calls `setgid` and `setuid` fails in the same way. Both work on Linux.

**How often.** 8 of 8 seeds, with static and with dynamic musl.

**Control.** With a sleep of 1 ms between the two calls it passes. So does glibc, which blocks every signal while it starts a thread.

**Cause,** by reading. musl leaves its own signals, 33 and 34, unblocked in a new thread. `start_thread` (`seedbed-exec/src/threads.rs`) starts a Rust thread with that mask, which becomes a proxy only at
`Proxy::begin`. A signal that is already pending is taken before that, as for a Rust node. `deliver` (`seedbed-host/src/entry/signals.rs`) then calls the program's handler as an address in the simulator's own process.

Class: wrong failure. The trigger is plain use.

**Fix.** The kernel gives an executable's signals only to the program's own calls, and never to the Rust code around it. That covers an adapter's code too.

**Test.** `a_signal_for_a_thread_that_has_not_run_yet`. It failed before the fix. The tester's case was run again, and passes.

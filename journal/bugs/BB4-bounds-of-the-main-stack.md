# BB4. A musl program that asks for its main thread's stack is refused, for growing a shared mapping that it does not have

Status: open

A tester of the clients and connectors, a model, found it.

**Promise.** "A program for x86-64 Linux runs as a node as it ships", including "C with static musl" (`docs/executables.md`). The page allows refusals of whatever the model lacks, but for musl it lists only a broadcast.

**How it shows.** `bounds-of-the-main-stack.sh`. The main thread calls `pthread_getattr_np`, as runtimes and collectors do to find their stack. The run fails `no-escape`:
"mremap that grows a mapping which is shared, or of a file". The mapping is neither.

**How often.** 6 of 6 runs, with static and with dynamic musl.

**Control.** It works on Linux, in another thread, and with glibc.

**Cause.** musl finds the stack's size by asking `mremap` to grow each of its pages in place, and expects `ENOMEM`. `mremap` (`seedbed-exec/src/address_space.rs`) refuses every backing but `Backing::Zeros`, and so
`Backing::Stack`, before it looks whether there is room.

Class: wrong failure. The trigger is plain use.

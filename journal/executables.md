# Executables as nodes

Of 54 public reports of bugs in discovery, handshakes and restarts, 32 are not in Rust. The model of Linux already works at the level of
system calls, so what was missing is a process to put on it.

## Stopping the program

A prototype timed three ways, on a loaded machine.

| | ptrace | seccomp notification | A stub in the process |
| --- | --- | --- | --- |
| One bare call | 10.5 µs | 5.3 µs | 2.6 µs, and 6.3 to reach the simulator |
| Allowed by a worker's sandbox | No | No | Yes, unchanged |

The stub won for the sandbox. The prototype's stub loaded the program, switched threads, built signal frames and chose addresses. The product's
decides nothing: its handler runs on a stack in shared memory, so the simulator edits the registers there, and all of that logic is safe code.
Mappings and stores are queued orders, which cost no exchange of their own. Since the simulator keeps the map, a bad pointer gets `EFAULT`, and no
answer comes from the real kernel. One seccomp filter both stops the program and limits the stub to eleven calls, where the prototype used
syscall user dispatch, which lets any call from the stub's addresses through.

Each of the program's threads has a proxy, which is an ordinary thread of a `BlockingNode`. So stalls, pauses, crashes, TCP and the tap needed no new code.

## Images

The plan was a table in `Cargo.toml`, from which `seedbed build` appends to the executable. That needs a cache, a lock among nextest's processes and
a decoder in every runner. A build script has cargo's tracking of changes for nothing, and costs other users nothing. The linker includes the bytes, so rustc never reads them.

The prototype answered calls about the image in a layer of its own, which got `dup`, relative paths and `chdir` wrong. Now the files are ordinary
inodes whose bytes stay in the build until they are changed.

## Loops with no call

| Rule | Result |
| --- | --- |
| Preempt after some real time | Host speed decides the log |
| Count instructions | Needs performance counters, which most virtual machines lack, and the sandbox forbids |
| Yield when the registers repeat (the prototype) | Unsound for a loop that counts in memory, and it probably diverged once |
| Yield when the registers and every stored byte repeat, at the least state of that cycle | Chosen. It is a proof, so a tick decides only when it is found |

A loop that counts while it waits has no such state, and is `inconclusive`. Stepping stops before `pushf`, which would show the trap flag.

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
Without the comparison of memory, or without the steps to the least state, one test of `examples/executables` fails each.

## Another processor

The prototype's calls had other registers on an emulated processor, in programs that use glibc. It left `xgetbv` real, and copied the machine's own
`xsave` area into signal frames. The product traps the first and rewrites the second. Which of them was the cause has not been isolated, and only logs
have been compared since, not registers. glibc's lazy binding still leaves a real `xsave` area below the stack pointer.

## What was measured

The machine had a load of 100 to 230 on 32 cores throughout, so every time is an upper bound.

| | |
| --- | --- |
| 1,000 repeats each of C (with a spin), C++, Go, Go with a spin, and Node.js | One log each |
| `suites/processors/executables.toml`, on AMD and on an emulated Haswell | 60 of 60 alike |
| 2,000 runs of Go, Node.js and C++ together on a local cluster, all audited | No mismatch |
| A datagram of the Go echo, on one core (`benches/executables`) | 127 µs; 152 when the processes may use any core. Two thirds is in the real kernel, mostly switching |
| Ten `serf` agents join, notice a crash and take the node back | 4.3 s |
| A boot of `@chainsafe/discv5` | 0.5 s |

## Shrinking

The budget counted only events, and a boot of Node.js has one, so three runs of `interop` had not finished shrinking after 100 s. Each call now counts
as an event. Failing runs then took 20 to 140 s each, for all their failures together. With shrinking in two stages, the five failing runs of
`suites/interop.toml` take 9 to 33 s each, and polishing leaves each of its three groups with two nodes and one or two decisions.

## What remains

- **Boots from snapshots.** They halved one shrinking in the prototype. A snapshot must outlive its attempt, and a repeat that shares one no longer checks the boot.
- **The tap alone.** The kit needs a node that takes its commands, so a discv5 program needs a driver like that of `examples/interop`, whose Rust half could be stock.
  There are no placeholders for keys and bootnodes, nor in files. That driver reports neither request ids nor its table.
- **Shared mappings of a node's own files.** The kernel collects stores through the simulator's own memory before each effect, and would need the process's.
- **Generated `cpuid`,** as in Java, which also needs `SO_INCOMING_NAPI_ID`. Only some processors can trap it, and that tripled the prototype's cost.
- **`rsqrtps` and its relatives,** which the seal computes for Rust nodes.
- **Deadlocks and panics.** Neither is recognised in another language, and a stall is told without its place.
- **Speed.** Each call costs two switches of process, and most a `process_vm_readv`. The stub could send the memory that a call points to along with it.

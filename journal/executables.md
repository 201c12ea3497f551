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

Cargo's tracking turned out to miss a file that arrives with an old time (JG1). Watching its directory misses `cp -p`. Running the script every time would compile and
link at every command. Comparing inodes and `ctime` would fail a test whose target directory came from a cache. So the script lists its sources' digests beside the build,
which costs about as much to check as the build's own digest. The command then compiles again. A running test cannot, so it fails once, and has cargo do so next time.

Real times in an image would give each checkout another build (JG2). A time from each file's contents would order a source and its compiled form at random. So all files
of an image have one time, from its name. Python's bytecode records its source's time, and is patched to agree. Marking it as unchecked would hide a source that a scenario replaces.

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

The prototype's hash of every call differed on an emulated processor, in the programs that use glibc. Two guesses were `xgetbv`, which it left real, and the
machine's own `xsave` area in its signal frames. Both were wrong. Listing Node.js's 531 calls on each machine showed one that differed, and it was the
stub's own: it opened the dynamic loader by a path that lay on the *real* stack, which began 32 bytes apart on the two machines. Static programs have no loader.

The product's general and vector registers were then compared at every stop, on AMD with AVX-512 and on the emulated Haswell.

| Program | Stops | Differences |
| --- | --- | --- |
| C, C++ | 5,900 | None |
| Node.js, with and without `@chainsafe/discv5` | 15,600 | The flag AF at 18, and so `r11`, to which `syscall` copies the flags |
| Go | 4,900 | AF at 374, and PF at 24 of those |

Some instructions, such as shifts and multiplications, leave those flags undefined, so compilers never read them there. The logs were equal. Giving `xgetbv` AVX-512's
bits changed registers only between trapped instructions, and at no call. glibc's lazy binding still leaves a real `xsave` area below the stack pointer.

## The tap alone

The kit assumed that a node takes commands, and reports each record before using it. A program with no driver does neither.

| Its record could come from | |
| --- | --- |
| The adapter, as an argument | Few programs accept one |
| A request of the adapter's own, within the node | That adds a session and a peer which no real network has |
| Its datagrams | Chosen. No peer has a record before the tap has seen it leave |

Peers need a record to call it by before that, so the kit signs a provisional one, whose number 0 loses to any other. A later boot is taken to have the last record that was
sent. Pings and pongs can announce a number whose record has not left, so three rules allow for that: a pong's number may be higher, a peer may fetch what it
seems to have, and a boot is not blamed for its predecessor's address. The node is ready when it binds its port. Waiting for its first datagram would fail a bootnode that nobody calls.

With every check and fault, the corrected `@chainsafe/discv5` passed 39 of 39 runs beside the reference node, and 4 of 4 by itself. Of 38 with the `discv5` crate too, seven failed
with that crate's known defects, and one with a fourth defect of the library. The first runs also showed that the example's program ignored TALKREQ. None was a false alarm.

## What was measured

The machine had a load of 100 to 230 on 32 cores throughout, so every time is an upper bound.

| | |
| --- | --- |
| 1,000 repeats each of C (with a spin), C++, Go, Go with a spin, and Node.js | One log each |
| `suites/processors/executables.toml`, on AMD and on an emulated Haswell | 60 of 60 alike |
| 2,000 runs of Go, Node.js and C++ together on a local cluster, all audited | No mismatch |
| 1,194 of the 2,000 runs of `suites/mixed.toml`, Node.js beside Rust nodes, all audited | No mismatch. A run takes 1.7 s, and its audit 3.1 s |
| Ten `serf` agents join, notice a crash and take the node back | 4.3 s |

## The cost of a call

A datagram of the Go echo (`benches/executables`) makes 18 calls. Each took four futex calls, and most a `process_vm_readv`. These are nine alternate runs of each on one core,
at a load of 150, with equal logs.

| | Least | Median | Most |
| --- | --- | --- | --- |
| Before | 120 µs | 134 | 166 |
| The stub copies the 16 blocks of 128 bytes that calls last pointed to | 110 | 126 | 141 |
| Also, neither side wakes one that is not asleep | 108 | 117 | 146 |

With four builds sharing each core, the first change gave 4% and the second 1%, so the second is within the noise. Fetching fell from 8.6% of the profile to 3.4%. Copying
around the stack pointer was not built: the stub would die where that is invalid, while the simulator knows which blocks are readable. Seven tenths of the rest are in the real kernel, for
a signal and two switches of process at each call. Before these changes, letting the processes use any core cost 152 µs against 127.

## Shrinking

The budget counted only events, and a boot of Node.js has one, so three runs of `interop` had not finished shrinking after 100 s. Each call now counts
as an event. Failing runs then took 20 to 140 s each, for all their failures together. With shrinking in two stages, the five failing runs of
`suites/interop.toml` take 9 to 33 s each, and polishing leaves each of its three groups with two nodes and one or two decisions.

## Snapshots

A boot of `@chainsafe/discv5` takes 490 ms, and a shrunk schedule's attempt little more, so boots were most of the shrinking.

| A snapshot could be | |
| --- | --- |
| A forked process, as in the prototype | 5 ms a boot, but it outlives its attempt, and the stub must be allowed to fork |
| Bytes in memory that the fork server shares | Chosen: 38 ms a boot, and 78 ms and 49 MiB to take one. The stub is unchanged, and no process is left |

The key is everything that the process was given, byte for byte, with its clocks and registers. The node's kernel still answers every call, so its state needs no snapshot.
A boot that turns out to differ runs what it has skipped. Pages are read to see whether they are zero, since `mincore` misses those that are swapped out.

A repeat that shared a snapshot would no longer check the boot, so only attempts with a changed schedule and a time to give up at use them. The build tells those
apart by itself, which needs nothing new in the protocol. Calls are counted whether or not they were skipped, and a start as 200 more, so snapshots cannot change where shrinking ends.

| `suites/interop.toml`, once each | Without | With |
| --- | --- | --- |
| Replaying and shrinking five runs | 82 s | 53 s |
| The whole sweep's processor time, with polishing | 189 s | 108 s |

All twelve logs and the three polished ones were equal, as were the endings of 160 searches under stalls, crashes and skew. In seed 10, 81 boots came from four snapshots. Another 36 were real, in attempts that may not use one, and are now
most of the cost. A boot that the shrinker moves in time sees other clocks, and needs a snapshot of its own.

## What remains

- **Snapshots in the shrinker's surveys,** which the build cannot tell from a replay that verifies, and for programs that listen only on TCP.
- **Keys and bootnodes in files.** Placeholders are filled only in arguments and variables.
- **A stock driver.** The Rust half of that in `examples/interop` could be one. It reports neither request ids nor its table.
- **Shared mappings of a node's own files.** The kernel collects stores through the simulator's own memory before each effect, and would need the process's.
- **Generated `cpuid`,** as in Java, which also needs `SO_INCOMING_NAPI_ID`. Only some processors can trap it, and that tripled the prototype's cost.
- **`rsqrtps` and its relatives,** which the seal computes for Rust nodes.
- **Deadlocks and panics.** Neither is recognised in another language, and a stall is told without its place.
- **Speed.** Only answering calls within the node's process would save the two switches.

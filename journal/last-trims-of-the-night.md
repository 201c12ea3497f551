# The last trims of the night, and why tuning has no link-time optimisation

## The problem

A tuned hundredth of the night took 675, 776 and 69 core-seconds for its small runs, its large runs and its storm. The goals were 550, 560 and 55.
**These changes save 1% of the first two and 6% of the storm, so all three goals are still missed.**

The figures are processor seconds on a family 26 virtual machine at loads of 40 to 100 on 32 cores. It has no counters of cycles or instructions.
Builds that are compared ran at once on one core, once for each seed. They have frame pointers unless they are tuned.

## The profile and the roofline

These are inclusive percentages of twelve runs of 70 nodes with three of 280, and of 20 virtual seconds of the storm.

| Before | `network` | `storm` |
| --- | --: | --: |
| The node, with its codec, its ciphers and the memo | 33 | 46 |
| Curves | 10 | 11 |
| The kit | 22 | 20 |
| Decoding events, showing them, and alarms | 6 | 5 |
| The rest of the engine, the strategy and the host | 26 | 17 |
| µs a datagram | 15 | 13 |
| [The floor with no checks](curves-and-the-reference-node.md), estimated for an idle machine | 4 | 5 |

Outside the curves, no line of `network` has 1.5%. The strategies `dense`, `pct` and `plain` have the same profile as `guided`. Four runs of 400 nodes showed nothing that grows faster than the network.

## Each change

Each figure is the time against 1 before, as the mean and the range over eight seeds of 70 nodes, four of 300 nodes for 15 s, or three storms of 10 s. The changes in a row were too small to time apart.

| Change | 70 nodes | 300 nodes | Storm |
| --- | --- | --- | --- |
| For every user: the engine's and the host's trims | 0.98 (0.94 to 1.01) | 0.97 (0.97 to 0.98) | |
| The reference node keeps sessions in eight maps, and searches challenges without reading them. This build also had sorted candidates | 1.01 | 1.00 (1.00 to 1.02) | 0.97 (0.96 to 0.97) |
| It compares parts in place of hashing them. An episode's rates lie in the episode, and the hooks for curves have no assertions | 0.99 | 0.99 | 0.99 (0.99 to 0.99) |

The first row is as follows. A single input of the memo is its own key, and the index holds the lengths. An event reads only the holds of its own peer. A wait on epoll does not read the instance's description.
The monitors of everything are in a list. The kit compared a record's digest before the record, which was 0.3% of the profile and was not kept. The harness has twelve lines fewer of statics. It also took `echo` to 0.97, `echo_tokio` to 0.96 and the TCP echo to 0.97.

One map of 500 sessions was over 32 KiB, and so lay in small pages. Finding a session fell from 4.6% of the storm to 2.4%.

| All that was kept, against its parent, on fresh seeds | Time |
| --- | --- |
| `network`, 70 nodes, twelve seeds | 0.99 (0.98 to 0.99) |
| `network`, 300 nodes, four seeds | 0.99 (0.98 to 0.99) |
| `storm` for 25 s, three seeds | 0.94 (0.94 to 0.95) |
| The `discv5` crate, 50 nodes, four seeds | 1.00 (0.99 to 1.00) |

So `network` gains less than the rows above suggest. Two builds differ by about 2% by chance, and its gain may be nothing. A storm of 15 s takes 3% more memory.

All timed pairs had equal hashes, as did the 293 attempts of `benches/same-endings`, of which 170 fail. One ending differs in one count: with the defect `ended-lookups-leak`,
`settles` reports a growing heap 175 times in place of 176. That rule reads the size of the node's heap, which the new maps change.

## What failed

| Tuned build, against today's | 70 nodes | 300 nodes | Storm |
| --- | --- | --- | --- |
| One codegen unit and thin link-time optimisation (LTO) | 0.97 (0.95 to 0.98) | 0.97 (0.95 to 0.99) | |
| One codegen unit and fat LTO | 0.92 and 0.94 in two trials (0.86 to 0.95) | 0.94 (0.92 to 0.96) | 0.95 (0.95 to 0.95) |

That was the largest gain, so we [made tuning use fat LTO](../experiments/night-costs). We had guessed that forcing shared functions to stay calls would make it safe, and all 319 canaries pass with fat LTO.
But with the `discv5` crate the hook on `k256`'s private `lincomb` then fails its trial, and tuning ends with an error. Probably LLVM changes the arguments of a function whose callers it all knows.
Tuning also took 10.6 minutes in place of 5.5, much of it on one core. A project that hooks no private function can still set `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

| Idea | Result |
| --- | --- |
| Splitting cold blocks into sections of their own, which the linker keeps apart | The build is refused, because its `cpuid` is no longer trapped |
| [A lookup's candidates in one sorted list](../experiments/night-costs) | About 1% of the storm, and nothing elsewhere. The variants of the node would have to follow it |
| [Prefetching 48 or 96 learnt lines of the next tokio node](../experiments/night-costs), at once or twelve at each system call | 1.00 to 1.01 for `echo_tokio` and the TCP echo, by a switch in one executable |

## What is left

Nothing that remains is worth more than about 1% by itself. We know of no way to the goals but fewer cold lines for each turn, which a node's taking several inputs in a row would give, and a strategy forbids.

`echo_tokio` spends 35% in tokio and the node, 19% in system calls, 9% in switching statics and 6% in prefetching. Twice madsim's rate would need a quarter of its time, which is less than the first of those.
The TCP echo is alike. Comparing statics is 22% of `echo`, and 4 KiB of them belong to another scenario of the same build. [K21](bugs/K21-memory-grows.md) was not worked on.

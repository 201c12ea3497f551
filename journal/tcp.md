# TCP as a stack that belongs to the machine

## The problem

Every dial was refused. Fifty libp2p nodes on TCP never connected, and two reported bugs that we had rebuilt, crossed dials in reth and an observed port in
rust-libp2p, failed in their set-up with and without the fix.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Packets, through a library such as smoltcp | Linux's socket rules would remain to be written, and each acknowledgement would be a flight with a fate |
| Connections in the kernel | A kernel ends with its process and stands still in a pause. Connections do neither |
| Connections in the world, with a copy of buffers and queues in the kernel | This was the plan. Two copies must agree, and a dial to `localhost` could not finish within its call, as it does on Linux |
| One stack for each machine, which the kernel calls directly | Chosen. The comparison with Linux runs the very code that the world runs |

The price is that a call changes the stack before the world has come to that effect. So what a call sends is staged, and a kill takes back what is still staged.
A `listen`, a `read` and a `close` were not staged at first, which was [AJ11](bugs/AJ11-rest-of-turn-reaches-tcp.md).

## Decisions within it

- **No timer runs for a segment under way.** The world hands each back when its flight ends. With real timers, any delay over 200 ms would be overtaken by a repetition, and so do nothing.
- **An acknowledgement is no flight.** It takes no time and meets no fate, which halves the log. The news of room is a flight, since it is rare.
- **A repetition keeps the lost segment's id,** so deleting the loss leaves later ids alone. So a strategy is asked only about the first sending. A segment that was delivered gets a new id.
- **A split sends a head in front** and leaves the whole segment to its own fate. It needs no duration, and combines with a delay or a loss.
- **Joined reads.** Taking segments out of their link's order would have joined them too, but would have reordered connections without the fault. A segment that queues behind its predecessor is read with it instead.
- **A home's NAT keeps TCP for 124 minutes,** the least of RFC 5382. With UDP's two, every idle connection to a relay would be stranded.

## What went wrong

- A reset and the receipt of the same flight numbered their segments from one id. One of the first 18 runs with every fault then failed to replay.
- Bytes that arrived behind a hole were sent again, and would have timed out behind a held segment. Receipts are now selective.
- The shrinker asks whether a failure also comes when its delayed datagrams are lost. TCP sent them again, so the answer was yes and nodes stayed. In that one trial a loss is now final.

The comparison with Linux 7.3 corrected these guesses:

| We assumed | Linux |
| --- | --- |
| A dial may take over the ends of a closed socket in `FIN_WAIT2` | Only once its `FIN` has been acknowledged ([AD6](bugs/AD6-redial-after-close.md)) |
| Closing a listener ends its half-made connections | They hold their ends until they are next looked at |
| A crossed dial that is closed waits for its handshake | It sends `FIN` at once |
| A `shutdown` without a connection affects only the socket | Its later connections inherit it, accepted ones too |
| Each dial starts from a fresh number | A socket that dials again goes on from its last, so that ends a half-made connection |
| A crossed dial resets a stale answer | It only questions it |
| IPv4's wildcard clashes only with connections of IPv4 | With any whose socket lacked `IPV6_V6ONLY` |

Linux's own answers had to be steadied. Routes get `quickack` and a long `rto_min`, and repetitions are filtered out. Its first sequence numbers come from a clock, so the test waits
10 ms between two dials with the same ports. How much a buffer holds varies, so long writes have a step of their own. So have small backlogs, after one difference with a backlog of 0,
among resets and vanished peers, that we did not explain. Its likely cause is [SYN cookies](bugs/WD1-no-syn-cookies.md), which the model then lacked.

## Speed

`benches/tcp-echo/run` gives 500 tokio nodes four connections each, to peers chosen by Zipf's law, and echoes 1,000 bytes at a time. These are processor seconds for 100 messages
a connection, in one run on a machine that was heavily loaded, with all three sharing one core.

| | Seconds |
| --- | --: |
| As first written | 3.4 |
| With the changes below, and the same hash | 2.6 |
| madsim 0.2.34, whose connection is a channel, with nothing hashed | 1.9 |

On cores of their own, with 250 messages, the first version took 7.7 s and madsim 2.6 s. turmoil 0.7.2 had not finished after 100 s, even with its longest tick.
So the goal of matching the faster is missed.

A quarter of the time went to cache misses in the two stacks. Connections now lie side by side, a segment carries a hint of where its two are, and both are prefetched.
A segment's bytes are kept only with its flight, which was prefetched already, and empty queues are freed. We measured these only together. Most of what is left is the cost of
any tokio node's turn.

Runs without TCP keep their hashes. But `echo` and `echo_tokio` took 3 to 7% longer than with the parent commit, in pairs that shared a core, where the goal is 3%.
Keeping TCP's code out of line gained nothing. In one profile of each, the world's own functions took the same time, and the difference lay in comparing statics and in
page faults. So it may come from the test executable, which also gained the tests of TCP. We did not confirm that.

## Checks

| | |
| --- | --- |
| 2,010 generated runs of each of five subjects, compared with Linux | No difference |
| `kademlia_over_tcp` on a local cluster with every run audited: 500 runs of 5 nodes, and 50 of 50 | All passed, with no mismatch |
| 20 seeds of each planted race among five nodes: handshake, crossed dials, split, half open | 19, 20, 20 and 5 failed. Each shrank to at most 4 decisions, and to 2 to 4 nodes |

The scenario of the planted races allows any workload, and two of its nodes cannot be removed. Without the former, the half-open race keeps all five nodes, as any missed wait does.

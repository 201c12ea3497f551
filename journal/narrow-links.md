# Narrow links

## The problem

A storm hurts because queues fill, answers come late and retries add load. Links had no rate, so none of that could happen. Seven of 21 public reports needed an uplink with a queue, and five an MTU that the sender is told of.

## The decision

A packet's stay is computed as it joins a queue, whose whole state is the time at which it will be empty. The options were weighed by reading the code, and only the last was built.

| Option | Why not |
| --- | --- |
| A list of packets, with an event for each departure, and the fate decided then | Gates and strategies would see a datagram outside its sender's turn, which both their contracts forbid. The kernel would need an input for each departure |
| Both queues at the arrival | Latencies would reorder the sender's queue |
| A limit in packets | A segment is up to 45 frames. Bytes also bound the wait, so a strategy's queue can be held to the longest fault |
| The time at which it is empty, and a limit in bytes | Chosen. The kernel repeats the same sum during a turn, so it knows when its send buffer has room |

It also keeps the rates of what is queued, to count its bytes after a change ([NU3](bugs/NU3-a-faster-link-loses-packets.md)). The price is that a queue outlives its rate and its node's crash. So `calm` ends a strategy's narrow link at once, and the queue drains within the longest fault. A packet is admitted if the queue is not yet over its limit when its last frame comes.

TCP backs off only for a full queue, so that other runs keep their hashes. The send buffer, `POLLOUT`, `TIOCOUTQ` and `ENOBUFS` are compared with Linux under a token bucket. TCP's use of the rate is compared below.

A node with a narrow uplink does not run ahead on a shard, since each turn is told of the queue. A downlink bars its node at each arrival. Both cost only speed.

## TCP in frames

At first a queue took or lost a segment of up to 45 frames whole. So it could hold ten times its bound ([NN2](bugs/NN2-a-queue-outlasts-its-fault.md)), and a window that was one segment made TCP stop and wait ([NN7](bugs/NN7-tcp-does-not-fill-a-narrow-link.md)). Only the last option was built.

| Option | Why not |
| --- | --- |
| Every segment is one frame | It changes every hash with TCP, and takes up to 45 times the events |
| The stack is told of the links | It knows only an address, and would need news of each peer's downlink |
| The world cuts a segment as it leaves, if either link is narrow | Chosen. The stack already takes back any range of bytes |

Frames need a recovery of their own, since a timeout for each overflow would idle the link. Once a connection has backed off, bytes that arrived behind a hole no longer count as under way, and lost frames go first as acknowledgements make room. Other connections do none of this. In the canaries of the network, 88 scenarios without narrow links kept their hashes in 3 seeds each. Their speed was not measured.

Linux 7.3 sent 10 MB with Reno over 1,000,000 bytes a second, between two namespaces. It has no `netem` here, so a relay between two `tun` devices kept the queue and the latency. These are percent of the rate, in one to three runs on a loaded machine.

| Queue, in bytes | 32,000 | 64,000 | 96,000 |
| --- | --- | --- | --- |
| Linux, 60 ms each way | 82 | 89 | 92 |
| The model, uplink and downlink | 74, 78 | 89, 88 | 93, 93 |
| Linux, 10 to 60 ms in order | 42 to 48 | 83 to 85 | 89 |
| The model, uplink and downlink | 65, 77 | 85, 88 | 93, 93 |
| The model before | 31 | 31 | 85, at 100,000 |

We guessed that a queue of 32,000 bytes would be over 70% full with uneven latencies too. But those bunch the acknowledgements, and the bursts that they release overflow it, on Linux more than in the model.

## An interface's MTU

At first it only made sends fail ([NN5](bugs/NN5-an-interfaces-mtu-is-unlike-linux.md)). Twelve pairs of MTUs and sizes were sent over a veth, in both families. Linux loses a datagram whose longest fragment exceeds the receiver's MTU, and a fragment carries a multiple of eight bytes. The model does the same, except that a veth allows four more bytes for a VLAN's tag, on which no node can rely.

Behind the usual interface, a path still meets a datagram whole. That is what `Impairment::Mtu` has always meant, and runs with it keep their hashes.

## Defects that need load

The first version of the reference node's two defects took 24 slow answers in a row for overload. One then showed in 2 of 100 runs with the stock faults, and in only 2 of 100 on narrow links: a pause or a run of losses makes retried requests slow too. They now count only requests that were sent once, over at least 2 s.

## A storm

At 6ff89ab4, before the fixes of slow processors, one small storm of the reference node passed with 24 links narrowed and 19 processors slowed. It sent 363,732 datagrams, reported a `lookup time` of 542.3 ms, and had the hash c47d7938 on one core and on three.

```sh
seedbed run storm --package larkspur --seed 0 --cores 3 --set nodes=40 --set faults=drop,duplicate,reorder,narrow_link,slow_processor
```

`benches/slow-links` is no such storm: it caps the links of the fleet's coordinators.

## Left to do

- **Send errors for one destination.** Add an impairment with a peer and a `SendError`. `Conditions` would carry that peer's addresses and its NAT's, for `Port::send_error` to compare, and the world would lose its segments. The kit's `Muted` excuses every pair of a node, so it needs a kind of `OfPair` for requests, and keeps `Muted` for what a tap cannot see.
- A home's members do not share a bottleneck.
- **Not measured:** the instruction counts of runs that allow none of the five faults, against 4c09002b. `Conditions` grew, so they may have risen. The hashes of 300 seeds of the reference node's `network` are the same.
- **Not run:** a storm of 500 slow or narrow machines, and executables under the new faults. Suspension is not compared with Linux.
- `load-stretches-attempts` still showed in 1 of 99 runs with the stock faults, against 5 of 56 on narrow links.

# Comparing sockets with Linux across hosts

## The problem

The comparison with the real kernel ran UDP on loopback, with 18 options that someone had listed. Reading the rest of the model beside a probe of Linux
found 17 differences, each a quiet wrong answer. TCP, IPv6 and multicast will widen the surface, so the comparison had to cover other hosts, and had to
be unable to leave anything out.

## The design

Each test starts itself again under `unshare`, and makes three hosts with a veth each. Nothing joins the far ends but the test's packet sockets. So a
packet moves only when a step moves it, and both sides have the same list of packets in flight. Capabilities are put aside during the steps.

| Choice | Why |
| --- | --- |
| The hosts are made once for a subject | With new ones for each run, an earlier probe took 160 ms a run. A run of 450 steps now takes about 10 ms |
| The carrier clears the type of service and sets the time to live | The simulated network does, as a real one may |
| Linux gets two ephemeral ports for each step, and the model a seed whose first 300 differ | By chance either could reuse a port that a packet is still bound for. The model did so once, in run 1,237 |
| `SO_INCOMING_CPU` is reset after each step | Among equal sockets Linux prefers one that last received on the same processor, which is chance |
| The model is probed for what it accepts | A list of options in the test would repeat the old mistake. Every call, level, option, control message, `ioctl` and routing request is tried |
| A dial is compared as far as "would it have connected?" | That is what makes a run inconclusive, so it needs the same guard |

## What it found

The known differences were mended from memory of Linux first. Eight of nine subjects then differed within six runs. About 50 further differences
came out, some only after 9,000 runs. These could have mattered to a program:

| Linux | The model had |
| --- | --- |
| An IPv6 socket gets a multicast of IPv4 only if it has itself joined | Any socket on the port got it |
| An IPv6 socket's multicasts of IPv4 loop back by `IPV6_MULTICAST_LOOP` | `IP_MULTICAST_LOOP` |
| A wildcard source in `IP_PKTINFO` overrides the bound address | It was ignored |
| `recvmmsg` reports a pending error before any message, on every kind of socket | Only where a single receive would |
| An empty `writev` sends nothing | An empty datagram |
| With `SO_REUSEADDR`, `listen` clashes only with another listener | It clashed with any bound socket |
| A socket whose address changes becomes the newest on its port, and so gets the datagrams | It kept its place |
| A TCP socket that has dialled can never listen, nor the reverse | Either was allowed |

## What the steps avoid

| Corner | Why it is not modelled |
| --- | --- |
| `EPOLLOUT` comes again after each UDP send | tokio would poll once more for each, and we thought that no correct program waits for it. It is modelled since [AB15](bugs/AB15-comparison-with-linux-leaves.md) |
| `IP_MTU` after the cached route is dropped | We modelled the cache for `IP_TOS` and failed connects. Three more ways to drop it turned up in 1,000 runs, so it is asked only after `connect` |
| `SO_BROADCAST` switched off after `connect` | It depends on the same cache. The model always checks |
| `SO_REUSEADDR` or `SO_REUSEPORT` changed on a bound TCP socket | Linux keeps a summary for the port that goes stale |
| Which socket of several with `SO_REUSEPORT` gets a datagram | Linux hashes with a secret |
| A dial from a group's address, and joining with both a foreign address and an index | No program means either |
| Full receive buffers | What a packet is charged depends on the driver |

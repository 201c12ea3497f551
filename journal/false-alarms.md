# Looking for false alarms

The checks against the truth, the shapes and the forged datagrams arrived together, and had seen only 720 runs of the correct reference node.
We ran its `network` under all four strategies, mostly with few nodes, since a small run costs a tenth as much and nearly every failure
shrinks to five nodes or fewer.

The default faults raised no alarm. With `nat,rebind,swap_addresses,map_address,mtu` added, 11 of the first 599 runs failed. Without
`swap_addresses`, 4 of 911 runs under `guided` did. Each failure that we read was a mistake of the checks, and none a bug in the node.

| Alarm | Cause | Excuse |
| --- | --- | --- |
| `delivery-handled`: a request was ignored | Two nodes swapped addresses while a request was in flight, so the answer went to the other. The kit learned of a swap only when one of them booted | It also learns of it from a datagram that is on its way to an address's new owner |
| `sessions-sound`: a working session was lost, with small caches | A session belongs to an id and an address, but the model of a cache counted addresses. After a swap a node holds two sessions at one | An address takes a place for each node that has had it |
| `sessions-sound`: the same, behind NAT | A NAT that begins or ends changes the address that peers see, with no loss and no restart | A change of source address disturbs that one link. Excusing every node that was ever behind a NAT would have been simpler, but would stop judging it for the rest of the run |

The stories of these failures do not say that addresses were swapped. They show only that two nodes crashed at one instant.

After these changes, all of 3,584 runs on fresh seeds passed. That is far from the 100,000 that we want.

| Strategy | Nodes | Faults | Runs |
| --- | --- | --- | --: |
| `guided` | 3 to 30 | Default | 571 |
| `guided` | 50 | Default | 70 |
| `guided` | 3 to 16 | `all` and the five above | 666 |
| `dense` | 3 to 16 | Default | 840 |
| `pct` | 3 to 16 | Default | 841 |
| `plain` | 3 to 30 | Default | 596 |

## No defect was lost

All 42 defects were caught by `network` under `guided` at 20 nodes, with every check on. Forty failed within the first five seeds,
`request-id-reused` at seed 8 and `fetched-record-overwrites` at seed 37. The latter also failed at seed 1 among 10 nodes and among 50. It had
seemed lost because its trials were capped at 10 core-seconds, which is less than the 13 that it cost in 0.1.0. `dense`, `pct` and `plain` did
not catch it in 41, 40 and 58 runs of 50 nodes.

## A hundred thousand runs

These are runs of the correct reference node's `network`, with its defaults, on seeds that nothing had used.

| Checks | Shape | Seeds | Alarms |
| --- | --- | --- | --- |
| 34f1204c | `bad_peers` | 20,000 from 71,000,000 | None |
| 34f1204c | Any | 70,936 from 73,000,000 | One, [JD1](bugs/JD1-evicted-during-a-lookup.md) |
| A draft of a36c0896 | Any | 100,000 from 76,000,000 | None, in 4,136 core-seconds |
| 228260c8 | `bad_peers` | 20,000 from 81,000,000 | None |
| a3ef7db5 | Any | 100,000 from 85,000,000 | None |

Faults that are off by default were far more fruitful: 2,045 runs gave [JD2](bugs/JD2-a-bad-peers-old-address.md), and 1,468 of the repaired `discv5` crate gave [JD3](bugs/JD3-false-alarms-under-preemption.md).

# Roaming and sleep

## The problem

Nine of 21 public reports needed an address that changes while the node runs, and six a suspension. `relocate` restarts the process, which cures such bugs, and during `pause` every clock runs on.

## Roaming

The kernel already refused a source that is not its own. So a roam only replaces its `Network`, and gives routing sockets the difference between the two lists of addresses and routes. Sends, `bind`, `connect` and the notices of addresses are compared with Linux. Those of routes are not, and Linux leaves some of them out.

The discovery kit treats a roam as it does a NAT's new mapping. It excuses requests around that moment, and the first datagram from the new address to each peer. It accepts a record with either address, since no profile promises to notice.

## Sleep

| Option | Result |
| --- | --- |
| A clock for each machine, which leaves out its sleep | Not built. Times cross the nodes' boundary in a dozen messages, and shards order turns by them |
| A pause, after which every monotonic deadline is moved | Chosen. The log, the page and the kit know pauses, and the kit's deadlines already stop during one |

A thread or a timerfd notes whether its deadline is on a clock that goes on. A plain node has one clock, as on the real driver, so the world moves its timers. The machine that ran the tests cannot be suspended, so this follows the manual pages.

## What they found

Both of the small kit's test nodes had a bug of these kinds ([SN1](bugs/SN1-test-nodes-that-cannot-sleep-or-roam.md)), and the full kit had a false alarm ([SN2](bugs/SN2-invented-ids-stayed-at-a-former-address.md)). [The sweeps](weak-machines-on-0.6.0.md) have the numbers.

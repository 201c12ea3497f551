# What a decision is keyed by

## Problem

A failure among 500 nodes has tens of thousands of decisions. Shrinking deletes some and replays. If deleting one changes
what the others mean, nearly every candidate passes and nothing shrinks. This cannot be fixed later, since it decides what
an id is.

## Options

A toy model shrank 32 failures of 52,000 to 59,000 items each, with at most 1,000 replays. Medians:

| Key | Items left | Replays | Events simulated |
| --- | --- | --- | --- |
| Position in a global tape | 39,661 | 1,000 | 126 M |
| Link, and a counter for the link | 8 | 203 | 2.6 M |
| Hash of the causing event, the receiver and the send's index | 6 | 124 | 0.7 M |
| The same, once lookups depend on routing tables | 24,877 | 1,000 | 92 M |
| The same, extracting the failing pair's conversation first | 6 | 32 | 600 |

Removing what lies outside the failure's causal cone took away under 10%: nearly everything precedes the failure.

## Choice

Causal ids, with four additions that the model did not have.

- **Siblings are counted for each receiver.** A lookup that sends to A, B and C in one step gives the datagram to B the same
  id whether or not A and C exist.
- **Entropy is keyed by the event as well as the boot.** With one stream for each boot, deleting an unrelated conversation
  would shift every later jitter and lookup target of that node.
- **A hold names the event that released it, and an aimed delivery names its timer.** Resolving both to plain latencies would
  have been simpler, but then deleting an earlier delay moves the target and not the datagram.
- **A fault carries its own end.** With separate "crash" and "boot" entries, deleting the boot makes a liveness check fail
  for a reason that has nothing to do with the bug.

A prompt in a schedule names its peer, not the peer's record or address, because a deleted restart changes those.

A stand-in inherits the id of the event that it replaces. That event may still happen in the smaller network, such as a
liveness timer, and the request would then be made twice; so a stand-in is skipped when its event has led to a request to the
same peer by itself.

`removing_nodes_leaves_unrelated_conversations_as_they_were` pins the property.

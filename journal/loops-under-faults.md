# Loops are judged by the node's own clock

This adds to [measured busy time](busy-time-and-returns.md).

## The problem

Each new fault hid endless loops in a new way: a pause or a sleep ([DG2](bugs/DG2-a-pause-hides-a-loop.md)), an impairment ([DL1](bugs/DL1-a-stopped-node-loses-its-impairments.md)) and slow blocks ([DL7](bugs/DL7-slow-blocks-hide-a-loop.md)).
So we first wrote a table of 7 loops, 9 faults and 7 endings, each endless and brief. Every row had wrong passes. It also showed two that nobody had reported: a pause of 30 s before a kill hid a loop at a lock,
and with no script 4 of 60 runs passed under drawn faults.

## The decision

- Busy time grows old by a clock that stands still whenever the node could not have shown a loop.
- An order is judged like an exit, and the exit inherits that.
- A stopped node is run on under the impairments that would have lasted.
- Work on blocks between two calls is a round of a loop, and no rest.

## What was tried or weighed

| Design | Result |
| --- | --- |
| Remember an order only if it finds the node busy | Built. 4 of the 126 cases of the loop at a lock still passed, since the order came while the lock was held |
| Remember every command for good | Weighed. A busy start would leave an exit an hour later with no answer. So a command counts for a minute, and only the latest. A signal to end counts for good |
| Run a stopped node on under its latest turn's conditions | Weighed. A drawn fault has an end, so a loop that lasts only as long would have no answer whenever a crash fell within it |
| Count all work on blocks as busy time | Weighed. A correct job of ten million blocks, or an overloaded pool, would fail `no-runaway`. So a round needs a call, and an input starts the count afresh |
| Count only the suspensions, and no work | Weighed. It does not depend on the processor's speed, but a loop on the clock would take minutes of the run to reach 10 s |
| Count the calls of any thread that exits | Weighed. A plain job that makes 250,000 calls and exits would have no answer. Only a runtime can hide a task, so it is done for nodes that use `epoll` |

## What it leaves

- On a slow processor, a loop that makes no call, or that reads inputs all the while, is not failed within the run. It has no answer when its node stops, or when an exit finds it computing.
- A poller whose one input costs more than all its polling so far has not been seen to loop.
- With `allow_busy_nodes`, a loop that polls or yields still passes ([PL1](bugs/PL1-busy-nodes-hide-every-loop.md)). A stall no longer counts as listening.

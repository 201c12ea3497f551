# Slow processors

## The problem

Computing took no time, so a server that spent 1.7 s on a burst answered as fast as one that spent 5 ms. The cost must come from counted work, and never from the host's clock.

## The decision

The options were weighed by reading the code, and only the last was built.

| Option | Why not |
| --- | --- |
| One more queue in front of the node | It ignores `SO_RCVBUF`, delays no timer, and cannot show a second thread |
| Pausing the whole node after each turn | A node reads its whole backlog in one turn, so the newest request would be answered as soon as the oldest |
| Stalling the thread that has done the work | Chosen. Its sockets fill by the kernel's own rules, and ids, the kit and the page know stalls |

A plain node has no thread and no socket, so it takes no input for a while after each datagram, and the world bounds what waits.

## Busy is neither paused nor stalled

At first a plain node's work was a pause, and a thread's was a stall. Each rule about those then applied to an overloaded node all the time: no fault struck it, no overdue command reached it, and no spin counted (NN1, NN3, NN8).

Work is now a state of its own. A plain node's work ends in the log when a pause begins, and the rest is logged at the resumption, so readers of the log still see one interval at a time.

For `no-runaway`, the question was whether a thread at work keeps its node's stretch of busy time open. These were weighed by reasoning, and only the last was built.

| Rule | Result |
| --- | --- |
| Always | Under overload a stretch neither ends nor grows, which was NN8 |
| Always, and work counts as busy time | Every overloaded node is a runaway |
| Never | A thread that polls its socket is excused by each datagram |
| While its busy time since it last waited exceeds its work | Chosen. A stretch either ends or grows at half the clock's rate |

## What it does not do

- Threads never compete for cores.
- A thread that spins for 10 s fails even if it waits for a slow one. A loop that is mostly work is judged only when its node stops.
- The kit takes a thread's work for a stall wherever the order of inputs matters. See [what work excuses](what-work-excuses.md).
- A busy plain node is not prompted, so a workload of prompts thins out under load.

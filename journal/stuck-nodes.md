# Only going idle acquits a node

## The problem

Ten bugs in a row were about busy loops. The kernel guesses whose loop it is from who woke whom, and the same guess acquitted a node, so each repair of a false alarm opened a wrong pass
([AA5](bugs/AA5-endless-loops.md), [JI2](bugs/JI2-loop-through-a-blocking-pool.md)). A deadlock was looked for only if every thread was stuck ([AA1](bugs/AA1-deadlock-beside-a-listener.md)), and neither was judged
after a failed scenario ([AE2](bugs/AE2-loop-before-a-known-wait.md)).

## The decision

Every boot is examined when it ends, and what is found is reported at the end of the attempt. Its blocked threads are searched for a deadlock. If a thread is at work, yields or is stalled, the boot runs on apart from the run
until it is idle. The rule for a thread's loop now only chooses between a failure and `inconclusive`. The threshold of 175 ms, the pass for a listener and the excuse of having once left a loop are gone. Logs of runs that pass do not change.

A node that never idles by design needs `allow_busy_nodes`. That turns only `inconclusive` into a pass, so it hides no deadlock and no loop that the rule convicts.

## What else was tried or weighed

| Design | Result |
| --- | --- |
| Acquit at the first idle moment | Tried, and JI2's node still passed in the generated test: while the sleeper holds the lock, every thread really waits. |
| Acquit a busy thread at a lock unless it goes back to work twice | Shipped for a while. It missed yielders and rare holders ([BH2](bugs/BH2-loop-that-polls-a-lock.md)), and a pool of two that gets its jobs in pairs was inconclusive |
| Acquit it if the lock's holder runs the same code | Not built. That is a guess, and would give a pass |
| Follow who wakes whom from the lock on | Not built. A pool's worker that finds a second job goes from the lock straight to work, just as a poller does |
| Acquit it once it sleeps, once a thread from its queue rests with the lock, or after 12 s without work | Chosen. Each is an observation. The same worker may always be first back at the lock, so the other workers are held back for 500 ms, up to four times |
| Let an exit acquit | Shipped for a while ([BH3](bugs/BH3-exit-hides-a-loop.md)). The other threads are now run on without the one that exited. They may be waiting for that one, so they can only make the run inconclusive |
| Run on in steps of 1 ms, as before | By reading, that stretches each pause fivefold, so a node that works for a third of each tick would never be idle. It gets its own timers instead |
| Report a stuck boot at its kill | By reading, the failure would fall among the entries of a restart |
| Look for deadlocks after every turn | Not tried. It takes a backtrace of each thread, and a deadlock lasts until the stop anyway |

A thread can be stopped between freeing a lock and waking its waiter. While any thread is in mid-step, a lock with no holder therefore proves nothing, and the boot is searched again once it is idle.

## Cost

A loop that does not end takes a few core-seconds to judge. An attempt is executed twice if a thread wants a lock when its node stops. A stripped build cannot tell a lock from a channel, so most of its runs with threads are inconclusive.

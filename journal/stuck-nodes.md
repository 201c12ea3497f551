# Only going idle acquits a node

In 0.6.0, [measured busy time](busy-time-and-returns.md) replaced what this page says of loops and exits.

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
| Acquit it once it sleeps, once a thread from its queue rests with the lock, or after 12 s without work | Shipped for a while. It needed a list of locks (BL1), and let one thread vouch for another (BL5) |
| Let an exit acquit | Shipped for a while ([BH3](bugs/BH3-exit-hides-a-loop.md)). Running the other threads on without the one that exited was no better, since that one keeps its locks (BL7) |
| Run on in steps of 1 ms, as before | By reading, that stretches each pause fivefold, so a node that works for a third of each tick would never be idle. It gets its own timers instead |
| Report a stuck boot at its kill | By reading, the failure would fall among the entries of a restart |
| Look for deadlocks after every turn | Not tried. It takes a backtrace of each thread, and a deadlock lasts until the stop anyway |

A thread can be stopped between freeing a lock and waking its waiter. While any thread is in mid-step, a lock with no holder therefore proves nothing, and the boot is searched again once it is idle.

## Work that waits

Three rounds of fixes each listed one more way in which a busy thread could be waiting, and each list had a hole ([BL1](bugs/BL1-other-locks-of-c.md), [BL5](bugs/BL5-poller-among-workers.md), [BL7](bugs/BL7-exit-under-a-lock.md)). The root was to ask *what* the thread waits on.
A semaphore, a condition, a channel of one place and a socket can all be locks. The new rule asks what a loop is: **work that goes on for as long as nothing else stops it.**

- A stopped node with a thread that was busy, and has not slept since, is run on. Whenever it is busy its timeouts and syncs are held back, while its clocks run. A job then ends, and a loop does not.
- Work that needs a timer once may be a busy wait that is now over. Twice, it is inconclusive.
- After an exit, running on may acquit but cannot convict. If it does not acquit, the attempt is executed again, and the boot is judged as if it had been killed earlier.

| Also weighed | Result |
| --- | --- |
| Treat channels and conditions as rest, and only locks as suspect | Not built. A loop that is woken by a sleeper and blocked by it again makes the same calls as a job that waits busily for that sleeper, so the kind of wait is only a guess at intent |
| Trust one stretch of work that ends by itself | Not built. A sibling that was queued takes the lock at the same instant, with no timer |
| Always watch for 12 s, and always hold for 12 s | Built. One node that works all the time took 15 s of a loaded core to pass, and two tests went from 23 s to 100 s each. Hence the early end after 50 unaided ends, and a first hold of 250 ms |
| Fork for each trial | Not built. An executable's process and a mapped file would be shared with the fork |

The generated test found one hole in the first form: a timerfd is ready by the clock, so it was not held back.
A correct Go program with eight workers and a collector found another: 1 run in 300 was inconclusive, because a thread had yielded for 63 µs to the one that then exited. Such a wait cannot be tried without that thread.
So at an exit, work counts only once it has kept its node busy for 400 µs outside a stall. That is a threshold, as the 10,000 free calls are.

What still passes by design: a loop that sleeps or syncs now and then, and one that only a timer of its own runtime holds up. Both make the calls of a thread that works for a while at each tick.

### Holders that are busy

Holding timers back did not stop a holder that came back to its lock by working ([BT1](bugs/BT1-holder-comes-back-unaided.md)). Its busy pauses are now held back too, while a thread is at work that it has woken. So are those of any thread that a timer has woken.
Every other hold, by chance, begins only once a woken thread is busy. Otherwise two holders that overlap would keep the lock for the whole watch, and the loop would never be seen at work.

| Also weighed | Result |
| --- | --- |
| Hold back all but one of the busy threads, in turn | Not built. It would refuse every pool whose workers share a spin lock |
| Hold back only threads that have slept | Not built. A holder may wait for a channel under its lock, which the test has too |
| Suspect only waits at known locks | Not built. It would let a semaphore through again |

### Work at an exit

Trials alone could not acquit a node that exits by its own timer, since each trial met that exit again ([BT10](bugs/BT10-wait-that-ends-before-the-exit.md)). They also cost one execution for each worker at each exit. The other threads are therefore run on first, without the ender.
BL7 is kept out by asking whether the work then waits at a lock that the ender has, and by its length where it waits at something else. The second is a threshold, and [HT1](bugs/HT1-wait-or-loop-at-an-exit.md) says why nothing better exists.

My first plan was one more trial, without the ender, from where the work came to wait. It fails when the worker is still on its way to that wait as the other thread exits, which is the usual order.

## Cost

A node with waiting work is run on for up to 12 s, and a deadlock that forms meanwhile is reported. An exit that running on does not acquit costs one to four more executions up to that point, so many of them in one run cost their square, up to the wall limit.

A loop that does not end takes a few core-seconds to judge. An attempt is executed twice if a thread wants a lock when its node stops. A stripped build cannot tell a lock from a channel, so most of its runs with threads are inconclusive.

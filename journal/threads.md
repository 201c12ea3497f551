# Threads under the seed

## The problem

Of four published stacks, three died when they started a thread, and so did any node under `#[tokio::main]`. Refusing threads made users
rewrite their node, and left races between threads out of reach.

## Coroutines, with a copy of the thread record

Each thread is a coroutine. The kernel crate decides who runs and never switches a stack, so the same model can later serve a traced process.

| Choice | Why |
| --- | --- |
| Select a thread by writing `fs` | A prototype swapped the bytes of thread-locals at one address instead. A mixed workload then hung on 20 of 20 seeds, probably because `std`'s channels know a thread by a thread-local's address |
| Copy glibc's record, and rebase each word that points into it | The real `pthread_create` would link the thread into lists that all nodes share, and needs the trap that some hosts withhold. Rebasing needs no offset but the thread id's, which is found by searching for the real id |
| Fixed rooms of 4 KiB for the record and the libraries' thread-locals | Their sizes differ by release, and would move every stack address |
| A tokio node's main thread stays on the shared stack | [That was measured](tokio-hosting.md) to be faster. A blocking `main` may wait beneath large buffers, so it has its own stack |
| Saved frames live on the simulator's heap | A thread that waits inside a trapped call has a signal frame on its stack, whose size depends on the processor |
| The classifier sees a datagram when a thread reads it | At delivery it would run outside any thread, and could meet the lock of a stalled one |

One bug showed only under `RUST_LOG`. The log printer swaps in a fresh copy of the thread-locals for a moment, and `tracing` registered a destructor
for that copy. Destructors had never run before, and now one ran twice. Those registered by seedbed's own code are ignored.

## Stalls

A preemption could have been a switch inside the turn, and a stall something else. Both are one thing: the thread waits for an input of its own,
which comes after zero or more virtual time. With zero, all the other threads run until they block, which is a change point in PCT's sense.

A stall is keyed by its event, a kind of point and a count. We considered keying it by return address and stack depth, which no log line could
move. But then no kept schedule would survive a rebuild, and a strategy would have to learn addresses. Counting by kind also lets `guided` treat
a turn's one clock read as seriously as its forty allocations.

The design had a `Settled` effect, to say that no thread still works for a cause. It would be wrong: a datagram can wait in a channel behind a
task that stalled for another cause. So checks ask whether the node has any stalled thread.

### What shrinking needed

The turn that ends a stall keeps the cause and the numbering of the turn that it interrupted. We expected that to make stalls independent, and
it did not. A stall shifts its node in time, so replies change places and tokio's timer takes one hop more or less, and later ids change anyway.
The shrinker now tries each of the last stalls alone, in the node's first turns. These are the failures in 100 seeds of two planted races, a lost
wake-up and a check-then-act on a map:

| Shrinker | Lost wake-up: shrunk to 1 or 2 decisions | Largest | Check-then-act: to 1 or 2 | Largest |
| --- | --- | --- | --- | --- |
| The stall moved only after deletion, and never for a missed wait | 11 of 35 | 76 | 20 of 38 | 16 |
| Moved first, also for a missed wait, with latencies dropped | 31 of 35 | 43 | 34 of 38 | 10 |
| The same, with the aim corrected as below | 46 of 49 | 45 | 36 of 40 | 10 |

The few large results remain unexplained.

### What aiming needed

A lost update with nothing in its gap, tried 50 times in each run of a build with `preempt-in`, showed three faults of ours. Figures are failing seeds of 100.

| Change | Across two locks | On one atomic |
| --- | --: | --: |
| A point at each block that LLVM does not prune | 1 | 0 |
| Every block, and every store | 2 | 0 |
| A node counts as threaded once it has started a thread, since scoped threads are gone by the end of a turn | 2 | 4 |
| A turn that was stalled cannot lower the expected counts | 10 | 6 |

The load and the store of the atomic share a block, so no preemption between blocks could part them. The last row was a ratchet: a stall cuts its
turn short, the short turn became the estimate, and later stalls crept towards the start. It also took the lost wake-up from 35 seeds to 49.

### Log lines

Printing a line must move no point, so none counts from the printer's `enabled` until its `event`. That left one difference, in 7 of 60 seeds of
a node that installs a subscriber: `tracing` allocates its list of subscribers for the first one, which under `RUST_LOG` is ours. The printer now fills the list, and none of the 60 differs.

### The kit

Counting a stalled node as paused was not enough. With only `preempt` allowed, eight runs of the `discv5` crate on four workers gave five false
alarms in `delivery-handled` and `lookup-finds-closest`. A paused node gets its inputs in order, but in a stalled one a timeout can overtake
a reply that has arrived. With those excused, 55 runs had 19 failures, and none kept a stall when shrunk.

## Deadlocks

The kernel cannot tell a lock from an empty channel, and `std`'s locks do not record their holder. Failing whenever all threads wait would fail a node
that has finished. Failing whenever one waits for a lock would fail the common pool whose workers share a receiver under a mutex. So the host reads the
names of the waiting functions, once, when nothing can wake the node. It first reported a deadlock if more locks were wanted than there were idle threads to hold them, and now [sees who holds them](lock-holders.md).

## What we checked

- One build gave the same hashes under glibc 2.36 and 2.39 in all 1,400 runs with stalls: 14 programs, 100 seeds each. The loader was changed with `patchelf`.
- rayon, crossbeam, flume with `threadpool`, smol and tokio each passed 200 seeds with `preempt`.
- 500 `discv5` nodes took 28.8, 22.3 and 22.1 s on one thread each, and 30.3, 23.1 and 23.1 s on four workers. Each pair shared a core. Pairs on
  different cores of the same busy machine differed by 9 to 53%, which says nothing.

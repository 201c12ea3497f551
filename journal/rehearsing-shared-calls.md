# Rehearsing shared calls

Rehearsals have since been [removed](no-sharing-on-trust.md), with the sharing that they guarded.

## The problem

A shared function may fill a lazy table or a memo. A node that is spared the call has not filled it, and pays for that later with its own addresses and map keys, so sharing changes the log and correct code is `diverged`.
We guessed from the nodes' own calls which statics were tables. That took 180 lines and ten bug entries, and four orders still diverged ([K13](bugs/K13-correct-code-fails.md), [UD3](bugs/UD3-memo-of-plain-values.md),
[UF4](bugs/UF4-memo-with-one-row-each.md), and one in which each node fills its own row before any call). The last shows that no rule about those calls can work: none of them leaves anything behind.

## Options

| Option | The four orders | Why not |
| --- | --- | --- |
| Stop sharing once a node's call leaves state behind | 3, in a prototype | It cannot see the fourth. Applied to the ready-made hooks too, it made the `discv5` crate about three times slower |
| Run every call in statics and a heap of the function's own, with sharing on or off | All, by argument; not built | The node gets that call's result. A function whose table an `init()` fills, or whose argument lies in a static, then crashes or answers wrongly, and turning sharing off does not reveal it |
| Undo each call's writes | Not built | A memo's rows are in the node's heap, which would have to be copied or protected for each call |
| **Use such statics only as evidence** (chosen) | All | A repeated input costs two real calls in place of one |

Ways 9 to 11 of the canaries' `keep` are the functions that the second option would break. Under the chosen one they are merely not shared.

## The rule

The first time that an input comes again, the call is made in a *stage*: statics, thread-locals and a kernel that have run only constructors and this function. It may be spared from then on if it gave the same result,
kept no memory and made no system call. If it changed a static, it is made again, and must use up as many allocations, map keys, random numbers and basic blocks as before and change nothing more. That admits caches of the processor's features.
Anything else ends the sharing of that function for the attempt, with a warning. The node always gets the result of a call in a node, so the worst that a mistake here can do is change addresses.

Functions with a lazy table were shared before, and now are not. We designed a rule to keep them: spare a caller that has changed every word that the rehearsal changed. A memo with one row looks just like a table, so that would have been the next guess.
`prepare` is exact instead, since each thread and the stage run it first.

The ready-made hooks are not rehearsed, because their libraries keep nothing. They no longer pay for watching statics either. 150 nodes of the `discv5` crate, which also
share `id_of`, took 2.34, 2.32 and 2.03 s, against 0.3.0's 2.46, 2.36 and 2.25 s on the same cores, with the same hash.

## What went wrong on the way

The stage first answered every system call with an error. A constructor that reads the clock then panicked, and so did foldhash's seeding, and nothing at all was shared. It has a kernel of its own now.

## Loops, locks and prepared tables

| Problem | Chosen | Rejected, by argument |
| --- | --- | --- |
| A rehearsal loops for ever ([YF6](bugs/YF6-rehearsal-loops-for-ever.md)) | A timer of processor time, scaled by the node's own call. It decides only what is spared, which no log shows | Counting blocks or calls misses a plain loop. A fixed time would end sharing for the slowest functions |
| A call writes to a prepared table ([YF4](bugs/YF4-writes-to-a-prepared-table.md)) | The table is read-only in the stage | A digest costs the table's size for each input, and misses a lock |
| A stalled thread has the lock ([YF5](bugs/YF5-shared-function-meets-a-lock.md)) | The call waits, and none is spared beside a thread that is at work | Ending the stall early would hide races, and do so only when the call really ran |

## What is left

A rehearsal does not reach code that only the node's own set-up switches on, such as a cache or a `tracing` subscriber. A node's call that keeps memory ends sharing too, which covers most of that. The closures of `cx.shared` are not rehearsed, since they
borrow the node's state. In these cases a run that differs only without sharing is `inconclusive`.
A rehearsal that allocates without end can reach the memory limit before its timer.

# A wait that is not recognised has no answer

## The problem

0.5.0 told an executable's waits apart by guesses: the form of the call, the value of the word, and what it held at the last wake. Whatever no guess
took for a lock was taken for a condition, and passed. Each repair added a guess, and each guess brought a wrong answer (EB3, EB4). Then glibc 2.43
changed the word of a join, and a plain deadlock passed (MB1), with no change on our side.

## Options

| Option | Result |
| --- | --- |
| Mend each guess | Not tried again. It had been done three times |
| The prototype: an unknown wait is a doubt, but the form of a call still says "condition" | 60 lines fewer, and EB3, EB4 and AA17 were right. It keeps the default that gave MB1. Every stripped Go program needed `may_wait_for_good`, and Go programs mostly ship stripped |
| Try each recogniser when a build starts | It cannot be done here. The library is the image's, and may be linked into the program |
| **Chosen:** only a name, or a word that names a thread, recognises a wait | All three are right, on glibc 2.36 and 2.43. Stripped Go needs no declaration |

A join is now told by its address, which is the word that Linux clears when the thread ends. Only the first function that does more than pass the call on
names a wait. Go's names come from the table that its runtime keeps, and its goroutines from the one slice of records that point to themselves.
If no goroutine's stack can be read that way, the run has no answer.

The three files of the rule went from 522 lines to 491, although they now read stripped Go.

## What it costs

A correct program needs `may_wait_for_good` if a thread idles in a wait with no name: in stripped Rust, in stripped static C, on a semaphore of musl's,
or on a latch. So does one that exits while a thread wants such a lock. A deadlock through a scope's end is only inconclusive, since a `park` in the
scope's body is the same call.

## What was wrong in my first attempt

I kept the rule that a thread which waits for glibc's lock does not count as its reader. 300 drawn programs for each of 8 images, judged by a model of who waits
for whom, found that it hides a deadlock (MB13). Reading the old rules for what else they called "nobody" found MB11 and MB12.

A lock that is built from a condition, a semaphore or a channel still passes. Its waiter makes the very calls of an idle worker.

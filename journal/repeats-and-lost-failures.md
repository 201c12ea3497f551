# Repeating passes, and keeping failures

## A leak that exited 0

`seedbed run` and `cargo test` replayed failures but never repeated a pass. A node that emitted a value from `rdrand` therefore
passed, although no run of it could be had again.

| Rule | Outcome |
| --- | --- |
| Repeat every pass | Doubles the cost of every run |
| Repeat the first run only | Misses a leak that needs a fault to show |
| Repeat a fixed number of runs | Too few for a test of a millisecond, and too many for runs of 40 s |
| The first run, every 20th, and all runs in the first half second of processor time | Chosen |

One in 20 is the share that sweeps audit. The half second makes the choice depend on the machine, which cannot change the verdict
of a deterministic run.

Our first version had two faults. It chose before each run, so with 32 jobs the first 32 runs were all repeated, however long they
were. It also made a command with one seed take twice as long. Now the choice follows the run, and the first run's repeat executes
beside it if a job is free.

## A failure that was dropped

If the replay that confirms a failure hit a limit, the try counted as unfinished, like a hang. The check was never named, and the
next try of a leaky run could pass. Now the reason names the check, and a pass after a failure counts as one more unfinished try.
Local runs and coordinators share that policy, in `Tries`.

We considered calling the unconfirmed failure a `fail`. That would break the promise that every artifact has been replayed, so it
stays `inconclusive`. The opposite case was also wrong: when the recorded schedule had been confirmed and only the shrunk one did
not finish, the failure was dropped too. It is now a `fail` with the recorded schedule.

## Where a long failure's memory went

`network` with 500 nodes for six minutes (seed 1) passed in 869 MB. With `pong-wrong-seq` it fails after 260 s and about five
million datagrams, and confirming that took 2,518 MB, so it was `inconclusive` under the default limit. By reading, the difference
was its decisions. A replay held them as a list of about 100 bytes each, again as a map of small lists, and a third time as the list
that it reported.

| Option | Outcome |
| --- | --- |
| Box the large variant of `Decision` | Halves each list, and leaves the copies in the runner |
| A second, packed type of schedule for attempts | Every test and pass of the shrinker would have to convert |
| `Decisions`, which stays encoded until something indexes it | Chosen. Clones share their bytes, and a replay reads them in order |

The map became a sorted list. The same command, with 5.2 million decisions about datagrams, then gave `fail` in 1,696 MB, on a build
whose pass took 440 MB. Freeing the schedule and the sorted list before encoding the answer brought that to 1,449 MB (one run each).
That is still three times a pass. By reading, the rest is the sorted list and the copies made to decode and encode the schedule.

Processor time was the next limit. On a heavily loaded machine the run took 70 s, and one replay of it was ended at the limit of
90 s. A run that barely meets the limit could never be confirmed, so its replays may now take twice as long as it did.

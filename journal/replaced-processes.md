# Telling a replaced process from its successor

## The problem

Release 0.6.0 lost a saved, green sweep in five rare orders of faults, and gave a stale read in a sixth. Four came from letting a high rank count:
one from a wrong clock ([DA2](bugs/DA2-earlier-process-outranks.md)), one that was passed on unchecked ([DN2](bugs/DN2-old-machine-gets-in-by-hearsay.md)), and one whose successor no disk remembered
([DA1](bugs/DA1-replaced-process-vouches.md), [NG11](bugs/NG11-a-replaced-majority-wakes-behind-a-cut.md)). The [model](../experiments/running-majority) had no files that disagree, no reads and no unsynced state. It has them now.

## Why not the key

Revoking a coordinator's key before replacing it closes three of the losses, so we first meant to refuse a replacement that still has the old key. We did not.

- A restart on an emptied disk must work with the same file, and a peer cannot tell it from a replacement, except by where it runs.
- The revocation is in a file and on disks, and these losses need an old file and a bad disk. With the file from before the revocation, DA1 is back.
- It would make every replacement need the authority's key.

Where it runs is then the witness that a revocation would have been, and needs no operator.

## The rules

A rank can end an incarnation, whoever tells of it. It no longer makes one count.

| Rule | Without it, in the model |
| --- | --- |
| A process takes a rank only after the peers that it needs have reached it at its address. Each also checks when it is surveyed | DN2, in 12 steps |
| A disk that last ran in this place takes no rank, if a peer knows a later one from another place | DN2 with both other files old, in 21 steps |
| Two that run count each other only if one has met the other in its rejoin | DA2, in 5 steps |
| The answers of a rejoin name the same ranks | Of five, a forgotten process passes for a running peer, in 8 steps |
| Those of them that run count each other | The same, in 9 steps |
| A read begins again if a rank has risen | DN1, in 13 steps |
| Writes name a committed marker | DN3, in 5 steps |
| Nobody is retired | DA1, in 12 steps |

`experiments/running-majority/results.txt` has every search, with its bounds. Those under "All faults at once" have wrong clocks, old files, reads, evidence in the log, old and empty disks, held messages
and living replaced processes together. Beyond two restarts they are random walks, which are much weaker than searches: 14.4 million states were visited, without held messages or
further ballots, and the walks took 234 million steps. A search of five with a forgotten process and one election was given up 16 steps deep, having found nothing.

## What failed

| Idea | Why not |
| --- | --- |
| A rank lists its ancestors, and two that are unrelated both end | By reasoning. If every disk forgets the successor, its predecessor counts again, and the successor then returns with a valid ancestry and an old disk |
| A running process takes a higher rank only from a survey | Refuted with one restart, by the tester |
| Only the way of running peers demands that they count each other (first draft) | Walks refuted it in 13 steps. A forgotten process runs, so its answer passed in the second round although it had surveyed nobody |
| Asking before taking a rank is enough (first draft) | Refuted in 20 steps: the old process hangs between its question and its rank. So surveys check the address too |
| Stall whenever a peer knows a later rank than a disk's last writer had | It would stall several old disks, which are promised to catch up |
| Sync the state whenever a rank rises | It leaves out a follower that has the only copy and has not heard of the commit |

## Why retirement is gone

Take two pasts, in both of which 3 is retired and 2 is then cut off. In one, 1 restarts on an empty disk. In the other, 2 is replaced, 1 saves verdicts with the new 2, and then restarts on an empty disk with a file that leads
to the old 2. The two that meet see the same in both, and retirement exists to serve in the first. Making the replacement wait for 3 does not help, since the old 2 has not heard of that either: this is the model's counterexample.
A lease would rest on the clock of a machine that may have been paused. Refusing the replacement for good would turn two lost machines into a lost cluster.

## What it costs

| Cost | Size |
| --- | --- |
| **Of three, while one is down, another that restarts waits** until the first is back or replaced. Under 0.6.0 it went on once the first had been silent for 20 s | A replacement on an empty directory ends the wait. Five coordinators are not affected |
| A replacement waits until every file that it needs leads to it. Before, one was enough | |
| A coordinator that was started on another directory cannot go back to the data that it left | It needs an empty directory, or `accept_loss` |
| A rejoin first asks each peer, which calls back | About five round trips more |
| The first write after an election or a rejoin waits for the marker | One more round of syncs, in place of one sync of the state for each election |
| Each write names the marker | 19 bytes |

## What is left

- A disk is left behind only if it last ran in this very place. So a replaced machine with a new host name, or with data of 0.6.0, is let in if every file leads to it (OE1, OE2).
- A rank leaves a disk behind although its holder never rejoined, so a start on a wrong, empty directory makes the true one refused until `accept_loss` is set (OE3).
- A place is a digest of the machine's id, its host name and the data's path. A clone with all three the same is taken for a restart, and only the checks of addresses stand in its way.
- If every file leads to the replaced machine, and no disk knows of its successor, that is a restart on an old disk ([K41](bugs/K41-every-copy-is-old.md)). The model stops there.
  It also does not count the disk of a replaced machine that has its address back, until that has rejoined: its successor was accepted, so that one's disk is the coordinator's.
  Searches found the loss that this allows, with a successor that has not caught up and a second bad disk.

# Shrinking

## Problem

A failure among 500 nodes has from a thousand to 600,000 decisions, and replaying it can take seconds. The target was 9 in 10
two-node races at no more than 5 nodes and 12 decisions ("readable" below), in a median of under 10 core-seconds.
[Causal ids](decision-keys.md) make deletion meaningful, but a toy model had shown that it stalls once routing tables decide who talks
to whom. So the first shrinker extracted the failing pair's conversation, searched among a few nodes if that failed, and then deleted.

It got worse as `guided` got better:

| `guided` | Failures | Result |
| --- | --- | --- |
| One draw for each datagram | 108, of three easy defects, 50 nodes | All at most 3 nodes and 11 decisions |
| Early bouts | 63, of 21 defects, 500 nodes | 61 readable, median 0.34 s |
| Tuned, and much rougher | 88, of twelve harder defects, 50 nodes | 61 readable, median 10 decisions and 2.0 s |

The stalled schedules were all 1-minimal. Reading them showed why. One had 50 decisions, of which about five were the race. The
others were earlier restarts, drops and delays from which the important datagram *descended*: delete one and that datagram gets another
id, so the decision about it finds no event. Causal ids protect a decision from unrelated changes, and for the same reason tie it to its whole ancestry.

## Options

All rows are the same 95 failures: up to three for each of 32 defects, under `guided` at 500 nodes. Seconds include replaying the
original, on a busy machine.

| Shrinker | Readable | At most 6 decisions | Median decisions | Median s | Mean s |
| --- | --- | --- | --- | --- | --- |
| Deletion, after replacing each wait for an event by its plain time | 90 | 69 | 4 | 0.48 | 2.5 |
| Sketches in extraction, and a random walk over sketches | 95 | 84 | 3 | 0.73 | 2.6 |

Plain times free a decision from the event that it waited for, but not from its own id. A *sketch* does that: a datagram takes the
fate of the expected one with the same link, kind and part that is nearest in time. The attempt reports what it did under the real ids, so
the artifact, the log hash and replay never learn of it. Keying every schedule in this way would make replay approximate.

With ids out of the way, what held decisions in place was timing. A delay that only puts a reply after a restart can go if the
restart moves too, and no single deletion finds that. The walk makes up to three random edits at once and also keeps those that gain
nothing. It did best where deletion did worst: 40 decisions to 5, 37 to 9 and 49 to 3 in three of its first trials.

Extraction now tries the shortest end of the conversation first, where it used to try the longest. One earlier request can be kept as
well, since the pair's session is often all that the history supplied.

## What did not matter

On 56 failures of the eight defects that shrink worst, by mean decisions (capped at 20):

| Variation | Mean |
| --- | --- |
| The walk may get 0, 1 or 3 heavier than its best | 7.39, 7.38, 7.36 |
| It never ties steps back to their events | 7.27 |
| Deletion hands over to it after 50,000 events instead of 300,000 | 7.38 |

We expected climbing to matter, as it does in annealing. Level moves seem to be enough. Moving the conversation towards the start of the run
did not clearly remove decisions either (7.5 against 7.6), but failures came sooner (4.7 s of virtual time against 5.4), so it stayed.

Patience is the one real trade-off. On another 56 hard failures, 3,000 events for each pair of decisions gave a mean of 6.8 decisions in
3.8 s, and 1,200 gave 7.7 in 2.9 s. We kept 3,000, since a person reads the result.

## What went wrong

- **A shrink took over 200 s.** We blamed attempts with huge schedules and charged for them. The real cause was a loop that copied the schedule once for
  each of its 60,000 decisions, with the budget already spent.
- **One pass could take the whole budget.** Deleting nodes from a large run left none for the walk. Each pass now gets a share of what remains.
- **Then the shares were too small.** With a sixteenth for each wider extraction, failures that need outsiders fell through to search, whose finds had
  up to 6,000 decisions, and single-decision edits got nowhere: 141 and 93 decisions were left. Search now cuts most runs off after 6 or 12 s, and on
  a long schedule the walk mostly removes stretches. We had planned a sparser temper for search, and did not need to try it.
- **Edits could make a fault later.** Timed steps are not checked against what the scenario allows, so a restart might have drifted into the calm
  tail and blamed a correct node. We saw this in the code, not in a run. Faults now only get earlier and shorter.
- **Earlier is not safe either.** A restart could move to before `sim.allow`, or before the call that declared it. The shrinker cannot know when
  a fault is allowed, since that may follow a wait, and a schedule does not say which steps were declared. Trimming timed steps in every replay
  would have dropped declared faults and changed kept regressions. So a replay still applies every step, and its ending lists those that went
  beyond the allowance. A candidate is rejected if it has one that its parent did not have at that same moment.

## Where it stands

On seeds that no tuning had seen, over 32 defects. No shrunk schedule failed with its defect off.

| Failures | Readable | Median decisions | Median s | Mean s |
| --- | --- | --- | --- | --- |
| `guided`, 500 nodes | 95 of 95 | 3 | 0.70 | 2.7 |
| `guided`, 50 nodes | 126 of 127 | 3 | 0.43 | 1.3 |
| `dense`, 500 nodes (the defects that it caught quickly) | 55 of 55 | 3 | 0.92 | 2.6 |

```sh
cargo run --release -p catch -- --strategies guided --nodes 500 --trials 3 --first-seed 5000000
```

The miss was `fetched-record-overwrites`, left at 35 nodes: extraction lost it, and it is too rare for search. Failures that need outsiders
(`challenge-order-lost`) or two events in one instant (`request-id-from-clock`) also stall now and then.

A clean 50-node run costs 0.57 s. Sweeps of five defects in which 9 to 20 of 20 runs failed cost 0.7 to 3.3 times that, but
`challenge-order-lost` and `request-stranded`, where all failed, cost 12 and 14 times. An attempt among two nodes takes 2 to 3 ms, however few
events it has, and those two need thousands.

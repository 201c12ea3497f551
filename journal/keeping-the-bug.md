# Keeping the bug while shrinking

## Problem

The shrinker kept any candidate that failed the same check, and asked users to make every subset of their nodes a legal run. A
scenario that waited for a quorum of three shrank to no peers and no faults. That schedule fails on correct code too, and was
reported as verified. Replays also took every timed step on trust, so a shrunk or adapted schedule could restart a node in a calm phase.

To measure it, `crates/seedbed/tests/shrinking` generates scenarios from four protocols, eleven bugs that can be switched off, five ways of
checking, calm phases, changing links, bystanders and declared steps. They are written to need their servers and prompts. With the old shrinker,
200 of the first 200 shrunk schedules failed on the fix.

## Options

| Option | Why it is not enough |
| --- | --- |
| A control: a candidate must pass without its faults | A client that never turns to its second server passes that control without the second server, and its fix does not. It also says nothing when the bug needs no fault |
| Keep the nodes when a wait is missed | The same absence can be written as `never(GaveUp)`, as a monitor's alarm, or as a `check` after `run_for` |
| Remove only the nodes that the failing ones never talked to | The second server above is such a node |
| Always keep the nodes | A safety violation among 500 nodes would stay unreadable |

These were ruled out by the examples given, not by measurement. We chose to ask the run itself whether its check can fail from
silence: a control without faults loses every datagram from the earliest moment that the earlier checks survive. If the same check then fails,
no node goes. The first control still guards every candidate where it passes. [`shrink::control`](../crates/seedbed-runner/src/shrink/control.rs) has the table.

The stock scenario's checks were written to hold for any subset, so it says so and pays for no control.

## What we had not foreseen

- **A failure hides the rest of its scenario.** Its schedule cannot list the steps that were declared for later, and fixed code then
  misses a later wait for want of them. An artifact now stores how far it got, and an adapted replay takes the steps beyond that.
- **A schedule cannot be trusted to say that a step was declared.** Fixed code may reach the declaration at another time. So the scenario declares in
  replays too, and the stock scenario's faults no longer depend on which nodes are left out.
- **Deleting a release's order brings it back,** since the seed then picks one. Deletion now requires the list to get shorter.

## Where it stands

Of 2,000 generated failures, every shrunk schedule failed with its bug and passed without it; none was stale. They went from 20,018 nodes
and 52,993 decisions in all to 16,651 and 12,503.

```sh
cargo test --release -p seedbed --test shrinking -- --ignored --nocapture
```

The stock scenario under `guided` at 500 nodes, with two failures for each of 30 defects, on a busy machine:

| Shrinker | At most 5 nodes and 12 decisions | Fail with the defect off | Median core-seconds | Mean |
| --- | --- | --- | --- | --- |
| Before | 59 of 60 | 0 | 0.66 | 2.7 |
| After | 59 of 60 | 0 | 0.80 | 3.9 |

```sh
cargo run --release -p catch -- --strategies guided --nodes 500 --trials 2 --cap 20 --first-seed 5000000
```

The rise in cost is not the shrinker's alone. Between the two rows the order of events, the nodes' private memory and the stock checks changed too, and so did the failures.

## Only with evidence

Testers then found six ways in which a shrunk schedule still failed correct code: [N1](bugs/N1-declared-fault-deleted.md), [N12](bugs/N12-replicas-removed.md),
[K7](bugs/K7-panic-loses-peers.md), [N10](bugs/N10-omitted-step-blamed.md), [TA2](bugs/TA2-controls-drop-choices.md) and [TA5](bugs/TA5-peers-needed-before-a-wait.md). They have one root.
The shrinker removed whatever it had not seen to be needed, and it sees only the faulty code. It now keeps whatever it has not seen to be spare.

| Option | Verdict |
| --- | --- |
| Remove no node or step without `allow_any_workload` | The only one that is sound by construction. But every race of an ordinary scenario would keep its crowd |
| Shrink as before, and let `--adapt` put everything back if the fix fails the same check | A pass with everything put back may only mean that the race no longer forms. So the answer would be "stale" for ever |
| Keep every declared step. Remove nodes only if a control passes and no silence fails the check, with or without the faults | Chosen |

These were weighed on paper. One assumption is left. A check that no silence can fail is taken to hold among fewer nodes. That is untrue of a node which, after a loss,
is told "not found" by the only peer that is left, if it would otherwise wait for ever. We found no attempt on the faulty code that tells this from a real race. The manual says to use `start` for such a peer.

What it costs falls on scenarios that do not call `allow_any_workload`. They keep all their declared steps, and they keep all their nodes if the failure needs no fault of the strategy's or is a missed wait.
The story now names that call when much is left.

The stock scenario makes that call, so it loses nothing. These are the first failures from seed 5,000,000 of `network` at 500 nodes, on one build. It is a sample: 15 of the
reference node's defects, with one failure each. The command of 0.2.0 and the present one gave the same sizes for all 15.

| Defect | Nodes, before and after | Decisions, before and after |
| --- | --- | --- |
| `seq-reset-on-restart` | 1 | 1 |
| `challenge-not-resent`, `parallel-openers`, `first-part-only` | 2 | 2 |
| `crossed-handshake-keys`, `challenge-overwritten`, `handshake-state-stuck`, `duplicate-part-counted` | 2 | 3 |
| `hearsay-overwrites-record` | 3 | 3 |
| `challenge-repeated-after-restart` | 2 | 4 |
| `bad-handshake-burns-challenge`, `reply-at-deadline`, `parts-mixed-across-restart` | 2 | 5 |
| `request-id-reused` | 2 | 6 |
| `request-stranded` | 2 | 8 |

```sh
seedbed run network --package larkspur --set nodes=500 --set defect=NAME --seed 5000000 --json
```

### The property test

It generates scenarios with declared restarts, wipes and prompts, replicas, choices, raced commands, waits, later failures and schedules that are too long to store. Of 1,000 further
seeds, none of the 1,451 failures had a schedule that did not replay or that failed on the fix, and 131 still lost nodes. It applies the schedule alone, without the search near it.

```sh
cargo test --release -p seedbed --test shrinking -- --ignored --nocapture the_same_holds
```

| Undone | Wrong schedules in the 60 seeds of the ordinary test |
| --- | --- |
| N1: declared steps can be deleted | 6 |
| N2: a later failure's schedule is cut from the whole run's | 2 |
| N12 and TA2, together: no silence with faults, and no choices in a control | 1 |

This was repeated after the fixes of UE1 and UE2. Taking no step for a declared one gave 4 wrong schedules, undoing N2 gave 2, and undoing N12 alone, by never putting nodes back, gave 1.

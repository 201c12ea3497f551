# How `guided` chooses faults

## Problem

The first number is core-seconds to catch a race that nobody tuned for. A toy model had compared 16 strategies by events to
first catch. Its lessons: density matters most; global PCT and POS are five times worse than well-tuned random faults, because
timers overtake packets and timeouts stop meaning anything; a small global allowance of faults is diluted to nothing; and faults
triggered by events gain about 1.6 times. The real node differs in one large way: a handshake costs as much as 30 other datagrams,
so a restart, which brings about 20 handshakes, is expensive.

All figures below are mean core-seconds to a catch at 50 nodes, from `benches/catch` with 5 to 30 trials on a busy machine. Gaps
under 1.5 times are noise.

## First design: the toy model's recommendation

One action for 30 to 70% of all datagrams (`experiments/guided-per-datagram`). Two things went wrong.

- **It could feed on itself.** A prompt was one of the actions, and a prompted request makes about twelve more datagrams. One run in
  2,000 never ended. The root was a real bug in the reference node (two copied challenges could each draw a new handshake for ever), but
  the strategy made it worse, with 1,100 requests on one pair.
- **It hid liveness bugs.** Nearly every busy pair was disturbed, so nearly every failed request was excused until the calm tail.
  `plain` caught `crossed-handshake-keys` 25 times sooner.

## Second design: bouts

Casts of two to four nodes, each with its own draw of faults and a budget of prompts, some of them gentle, all probed afterwards.

| Defect | Per datagram | Bouts, one trick a datagram | Independent tricks | And prompts that fill tables |
| --- | --- | --- | --- | --- |
| `crossed-handshake-keys` | 1.1 | 0.045 | 0.09 | |
| `handshake-state-stuck` | 0.51 | 0.14 | 0.37 | |
| `reply-at-deadline` | 0.043 | 0.20 | 0.07 | 0.06 |
| `challenge-repeated-after-restart` | 0.57 | over 3.9 | 0.51 | 0.23 |
| `request-id-reused` | over 3.4 | over 6.1 | 1.5 | 0.93 |
| `request-stranded` | 0.32 | 1.4 | 0.94 | 0.21 |
| `parts-mixed-across-restart` | 0.93 | 2.2 | over 2.8 | 0.17 |

The last column also has two rounds of tuning, and tricks that a bout favours.

**Wrong guess: a few well-aimed faults beat many.** The first bouts left out half of the tricks and played one trick on a datagram.
They fixed the liveness bugs and were several times worse on every deep one. Reading shrunk failures showed why: a deep race needs
three to six coincidences in one conversation, so its odds are a product of rates. And a copy is free, because the original still
arrives and the conversation goes on. Tricks are now drawn independently, and more than half of a rough bout's datagrams are copied.

**The largest single gain was a prompt, not a fault.** A node that has just restarted has an empty table and gives one-part answers, so
"a restart inside a split reply, followed by another split reply" almost never happened. A prompt that hands the node 24 records costs
no handshakes and made that family about 20 times cheaper.

## Tuning

`experiments/strategy-tuning` ran four rounds of an evolution strategy on the 35 odds of `guided` (310 to 470 samples a round) and, for
fairness, on the eight rates of `dense` (70 to 150). It saw seven of the first defects and five of the hard ones. Six more hard defects were
written by someone who had not read the strategies, and were revealed only once the odds were frozen.

| Geometric mean over samples | Round 1 | Round 2 | Round 3 (hard defects added) | Round 4 |
| --- | --- | --- | --- | --- |
| `guided` | 0.44 | 0.36 | 0.32 | 0.26 |
| `dense` | 0.57 | 0.47 | 0.97 | 0.71 |

The two rows are not comparable: `dense` was spared the defects that it cannot catch within the cap.

- `dense` went far beyond the toy model's best (11% duplicated, 39% delayed), to 64% and 95%. Tuned like that it beats `guided` on
  `challenge-repeated-after-restart` by about five times.
- The search pushed `guided` towards rough bouts everywhere, and `handshake-state-stuck` paid (0.16 to 0.41). Nothing in the tuning set
  needed a long downtime or a cut either. We stopped short of the optimum on eleven odds, keeping more gentle bouts, rests, cuts and pauses,
  because the defects that matter are the ones not on the list.
- Tuning gained less than twice. Structure gained more.
- Rougher runs are harder to shrink; see `shrinking.md`.

## Ideas that lost

| Idea | Result | |
| --- | --- | --- |
| Feedback from rare event orders: tricks twice as often after a rare order of a pair's last three kinds, and half as often otherwise | 0.255 against 0.242, over ten defects and 30 trials | No gain, as in the toy model. `experiments/rare-orders` |
| Four times as many prompts in a bout | 0.25 against 0.21, over five defects | No gain |
| Concentrating harder: 80% of bouts lose all traffic with outsiders | 0.25 against 0.25 | `request-id-reused` twice as cheap, `challenge-repeated-after-restart` three times dearer. Kept at 30% |
| Branching from a snapshot of a joined network | Not built | See below |

Branching saves the cost of joining. We measured that cost: the first five virtual seconds are 10% of a run, at both 50 nodes (0.06 of
0.6 s) and 500 (0.8 of 7.9 s), and bouts are already at work in them. So branching could gain at most a tenth, for a second hash in every
ending and a fork inside the seal. Bouts get the same saving in space instead of time.

## How it came out

[The figures of 0.1.0](figures-of-0.1.0.md#catching-races) have the table. On the six unseen defects `guided` is 2.6 times cheaper than `dense` at 50 nodes and 2.2 at 500, about what
it is over all 32, so tuning did not buy its lead. The lead over `plain` is far above the 50 times that we aimed for, but that says more about the
defects: eleven were written so that `plain` would miss them.

The price of roughness shows on `crossed-handshake-keys`, which needs no fault at all: 0.045 with the first, gentle bouts, and 0.78 now, where
`plain` takes 0.06. A run whose first seconds are gentle everywhere would probably win that back. We left the strategy frozen instead.

## A bug that the property test caught

A prompt aimed just before a timer's deadline could fall in the past. The run took it at once, but recorded the earlier time, so the
replay took it sooner. `the_recorded_schedule_gives_the_same_log_without_the_strategy` failed on the first try. A step is now always
placed strictly after the present, and recorded where it was placed.

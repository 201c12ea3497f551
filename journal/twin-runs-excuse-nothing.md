# Twin runs excuse nothing

## The problem

A tester got five kinds of false green from [twin runs](twin-runs.md): NK2, NK4, NK5, NK9 and NK10. Each first fix added a case to an excuse, and left a part. There were five excuses, and each was a guess:

| Excuse | What it hid |
| --- | --- |
| The builds are shuffled, so a difference that does not lean is chance | The wrong peer, beside any refactoring |
| A number that goes both ways is random | A count that is off by one, either way |
| Two outputs that both recur within 3 s have changed places | One in place of the other |
| The order of a list does not matter | A tuple's, and a ranking's |
| Fewer than 14 runs are chance | Every rare regression. Two of AB3's edits were green in 60 and 80 runs |

## Options

| Option | Result |
| --- | --- |
| Put a difference down to chance if the old build shows it against itself, under other draws | Not built for outputs. A node that gossips to a random peer differs from itself in every run, so an edit that always picks the first peer would be green. It also cannot show what a new order of work does, since that is not drawn |
| Every difference that is no change gives 106 | Cannot be falsely green. But any edit that shifts the random numbers would have no answer, for each node that reports a nonce |
| **The same, except for numbers and orders that the old build is seen to draw** | Chosen. Those are as little part of what a node does as its keys. They still vote |

The count stays, with its rule for shuffled builds, and so does the test for a swap. They now only choose between 105 and 106.

The price is that a harmless edit which really changes what nodes do has no answer until someone accepts it. So that must take one round:

| An entry stands for | Why not |
| --- | --- |
| One difference | Fresh seeds keep bringing rare ones |
| The pair of builds | The next commit needs another, and a night seldom runs the very build that was read |
| The old build | It hides other edits in every kind of output |
| **One kind of output, either way** | Chosen. There are few, and a lean in one still shows |

## Where the comparison gave up

A second tester found that the comparison itself still guessed (NM1 to NM5). Three rules replace those guesses:

| Rule | In place of | Price |
| --- | --- | --- |
| The first node of a run to part gives a difference, unless a log ends there | Other inputs, and a turn beside a crash, were passed over | An edit that only moves a sync, a stall or the end of a cut turn needs an entry |
| Outputs that both builds have are always compared in detail | Only if nothing else differed | An edit can have more ids |
| A value is a key only if the old build varies that field or place | Its spelling decided, and all values after one word counted as one | An edit that shifts the random numbers costs a salted execution in each run that reports a key |

Counting all that was not compared towards the bar of a half was the other option for the first. It leaves a rare regression green, and names no cause.
The figures below were measured before these rules. [A later entry](twin-runs-under-one-schedule.md) has newer ones.

## The order of the runs

Counting only the unbroken prefix of run numbers would make every early change final. But a run that waits in the queue would then hold up all later votes.
So changes are printed as they show, and the last count starts afresh. A withdrawn change still gives 106.

## What failed on the real crate

1. **Edits that only shift random numbers had no answer,** for the order of two datagrams to one address. We guessed that a map's order was the cause, and made that order something that can be seen to be drawn.
   It was not: in 14 such runs, four other draws never varied it. The cause was a rule that took two requests for swapped if one id was in both builds, and a shift hands each id to the next request. Now all ids must be.
2. **Other draws often part before they reach the instant,** in 8 of 22 runs, since they also change which branch `select!` takes. Those runs first counted as "not drawn". They now count neither way.

## Figures

Each is one `--against` on the `discv5` crate's `network`, with `--set checks=datagram-fits`, on seeds from 1,000. The edits are those of `benches/planted`, and that they are harmless is model-labelled.
The machine was overloaded, so costs are processor time: about 0.6 s a run. The tables were measured **before those two mendings**.

| Harmless edit | Runs | Differ | Compared | Exit status | Kinds to accept |
| --- | --: | --: | --: | --: | --: |
| `peers-pinged-backwards`, `limiter-pruned-oftener` | 400 each | 0 | 100% | 0 | 0 |
| `counter-little-endian` | 400 | 9 | 100% | 106 | 1 |
| `challenge-drawn-whole` | 400 | 119 | 90% | 106 | 1 |
| `challenge-drawn-backwards` | 400 | 106 | 90% | 106 | 1 |
| `request-ids-drawn-twice` | 400 | 151 | 73% | 106 | 1 |
| `request-ids-shorter` | 400 | 4 | 99% | 106 | 4 |
| `requests-reordered` | 400 | 61 | 68% | 106 | 4 |
| `queue-failed-backwards` | 400 | 45 | 73% | 106 | 4 |
| `queue-sent-backwards` | 200 | 141 | 15% | 106 | 9 |
| `handler-yields` | 200 | 12 | 64% | 106 | 16 |
| `select-drawn-again` | 400 | 78 | 32% | 106 | 17 |
| `records-listed-backwards` | 400 | 345 | 40% | 106 | 18 |
| `handler-channel-smaller` | 400 | 70 | 51% | 106 | 22 |

None failed, and none was printed as a change, in 5,200 runs in all. **No edit had the 5,000 runs of the goal.** Most have no answer until they are accepted, which is the price of the rule.
After the mendings, `challenge-drawn-whole` and `request-ids-drawn-twice` had 120 runs each, with 100% compared. Both still gave 106, each for one run in which the distances of a `RequestSent` differed.
A shifted id can cause that, by pairing two like events across a third. That is mended too, but the edits were not run again.

| Edit of AB3, from seed 0 | Runs | Differ | Result | Core-seconds |
| --- | --: | --: | --- | --: |
| `new-peer-not-pinged` | 60 | 48 | 1 change | 39 |
| `handshake-request-sent-twice` | 60 | 43 | 2 changes | 37 |
| `timeout-drops-session` | 60 | 54 | 5 changes | 57 |
| `parts-unbounded`, in `lighthouse` with bad peers | 400 | 38 | 1 change | 238 |
| `eviction-candidate-not-pinged`, with 50 nodes and full tables | 24 | 22 | 1 change | 385 |
| `failed-peer-stays-connected` | 400 | 254 | **No change:** 106, at 29 runs to none, since it is taken for shuffled. 60 runs now give 106 too, and were green | 302 |

For the tolerance, the crate was made to hand each lookup's result over after a further fifth of the time that it took. `lookup time`, `packets` and `bytes` each had 10%.

| Edit | Seeds | `lookup time` | Seeds that exceed | Result |
| --- | --: | --: | --: | --- |
| A fifth slower | 200 | +13.5% | 163 | Red |
| The same | 60 | +1.9% | 47 | 106. One seed took another course, and fell from 8.2 s to 0.4 |
| `handler-yields` | 200 | +0.1% | 3 | All three pass |
| `queue-sent-backwards` | 200 | +1.3% | 28 | All three pass |

## Left

- A difference with no answer gets no shrunk example, so whoever accepts it has only its words and a seed.
- An edit of the scheduling inside a node needs about twenty entries. Whether those suffice for fresh seeds was tested only on a small node.

# Twin runs need evidence

## The problem

Thirteen false greens of [twin runs](twin-runs.md) had been [patched](twin-runs-excuse-nothing.md) one at a time, and testers of 0.6.0 found six more. They had three roots:

| Root | Bugs |
| --- | --- |
| The text for people was compared, and split by its spelling | [DB2](bugs/DB2-a-ninth-address-is-not-compared.md), [DB3](bugs/DB3-other-text-is-the-same.md), [DK10](bugs/DK10-a-ninth-word-is-no-change.md), [DA5](bugs/DA5-payloads-are-not-compared.md) |
| What a cap cut off counted as the same | [DK1](bugs/DK1-an-entry-accepts-a-full-list.md), [DK2](bugs/DK2-a-late-change-is-green.md) |
| A value was excused because it can be drawn, and not because it had been drawn anew | [DB1](bugs/DB1-a-derived-value-is-excused.md), [NM4](bugs/NM4-a-number-beside-a-key-counts-as-drawn.md), [NV5](bugs/NV5-unreached-values-are-excused.md) |

So the comparison was replaced. [The manual](../docs/internals/twins.md) states its rules.

## What is compared

| Option | Result |
| --- | --- |
| The bytes of events | Not built. They differ whenever an enum gains a variant, and name no field |
| A new serializer that makes trees inside each node | Not built. It would run in the node's turn, where it must not change a hash |
| **The text that `serde_fmt` writes, read back by a parser** | Chosen. Published values had that text already, and the simulator makes it for an event from its decoded copy. Equality is that of the texts, so the parser can only misname a difference |
| Log entries with a further field | Not built. A log of 3.8 million entries takes 1 GiB, so deeds have a compact encoding of their own |

Equal hashes could have cost one execution and not two, had the verdict stored a digest of labels. The new build executes again all the same, which audits every verdict ([DI3](bugs/DI3-a-twin-hides-a-failure.md)). So an equal run costs three times its own time in all, and not twice.

A build of 0.6.0 has no deeds. Comparing its texts would have needed a second source for the streams, for an answer that could never be green. It gives 106 unless the hashes are equal, as a build of another release did before.

[One build still follows the other's schedule](twin-runs-under-one-schedule.md#the-same-faults), as the seed says. If the new build always led, no fault would be aimed at a write that an edit removes.

## Draws

A count of words for each node was the first idea. A turn's words follow from its id, so a digest of each turn's id and count says more: one more timer gives other words with the same count.
It spreads only with a payload that differs, and not with every datagram.

The order of datagrams to one address is never excused, although 0.6.0 did that if the old build drew it. Its receiver gets other inputs, so an excuse would hide all that follows.

## Prices

Three were accepted with the design:

1. **More harmless edits need entries.** The promise that other random numbers need none cannot be kept whole without false greens. The `discv5` crate draws from `rand::rng()`, which asks the system once in 64 KiB, so none of its redraws is seen as one.
2. **A red tolerance takes 11 seeds,** and took two ([DD11](bugs/DD11-equal-excesses-are-certain.md)).
3. **A last good build of 0.6.0 is green only on equal hashes.** Stored twins of 0.6.0 still show their changes, but give 106.

A kind of output that nearly always lies behind differences gives 106, but runs with equal hashes list no kinds. They first counted as having compared all of them, which was a false green ([OD1](bugs/OD1-equal-runs-vouch-for-a-hidden-kind.md)). Now they count for nothing, and one in eight is streamed.

## Figures

All were measured before the fixes of OD1 to OD6, which a tester found in the first version.

The crate's `network`, with `--set checks=datagram-fits` and 60 seeds from 1,000. That the edits are harmless is model-labelled. "Before" is from [the entry before](twin-runs-under-one-schedule.md#figures).
The runs themselves took 17 to 22 core-seconds, on an overloaded machine. The twins' figures leave out the command's own time.

| Harmless edit | Entries before | Runs that differ | Compared | Entries | Twins' core-seconds |
| --- | --: | --: | --: | --: | --: |
| `peers-pinged-backwards` | 0 | 0 | 100% | 0 | 47 |
| `queue-failed-backwards` | Not run | 1 | 100% | 3 | 67 |
| `counter-little-endian` | 0 | 60 | 100% | 12 | 63 |
| `request-ids-shorter` | 2 | 60 | 99.9% | 15 | 69 |
| `requests-reordered` | 3 | 12 | 79.6% | 17 | 62 |
| `request-ids-drawn-twice` | 0 | 60 | 100% | 22 | 66 |
| `challenge-drawn-whole` | 0 | 60 | 100% | 22 | 67 |
| `handler-yields` | 11 | 9 | 77.0% | 23 | 56 |
| `records-listed-backwards` | 24 | 54 | 55.1% | 23 | 70 |
| `handler-channel-smaller` | Not run | 25 | 67.1% | 36 | 69 |
| `select-drawn-again` | 12 | 35 | 63.5% | 39 | 70 |
| `queue-sent-backwards` | 8 | 42 | 22.8% | 40 | 61 |

None was reported as a change. Most of the new entries are for each kind's payload, and for the keys, nonces and request ids that the tap reports. **No edit had more than 60 runs.**

| Regression, in the same 60 seeds | Before | Now |
| --- | --- | --- |
| `new-peer-not-pinged` | 1 change | 1 change |
| `timeout-drops-session` | 8 changes | 7 changes |
| `no-resend-under-new-keys` | 3 changes | 3 changes |
| `failed-peer-stays-connected` | 106, with no change | The same |

Three others that twin runs showed before were not run again.

One run of the crate with 500 nodes took 25 to 32 core-seconds. With equal hashes its twin took 57 more. With `counter-little-endian` it took 111, and all of it was compared. The largest process had 1.2 GiB either way.

The first version started the old build anew for each run's salts. Small runs then took five times as long as with the old comparison, so that process now stays.

## The generated test

`twin_programs.rs` has a node interpret random programs, and mutates one step. On the old comparison, 6 of 18 mutations were green with equal draws: each of a payload, of an event's tail and of a value derived from a draw. Three of nine harmless programs were not green. Now none is wrong.
`generated_logs_that_differ_anywhere_are_never_green_however_small_the_caps` does the same for 3,000 pairs of logs, with the logs themselves as its oracle.

## Left

- An edit that changes the number of draws can hide a wrong function of a draw, or the fixed part of a payload that also holds one, unless it leans.
- Once a node has parted, other inputs at any node count as behind it.

# Regressions planted in the `discv5` crate

## The problem

The reference node's defects were written beside the checks that catch them, and that node has no other bugs. So they say little about what a user
pays to catch a new bug in a real node, where every run already fails for known reasons. `benches/planted/run` measures that.

## The regressions

A model that had read the crate's source (0.12.0) and its adapter, but no check or strategy, wrote 24 regressions: six each in handshakes, split
replies, restarts and upkeep. Each is a slip of one line that a refactoring could bring, and needs a race, a loss, a restart, a changed record or some scale
to show. That they are defects, and that three further edits are harmless, is model-labelled. They were written before any was measured, and none was replaced.

A seeded draw took three of each kind for `benches/planted/regressions`. The other twelve were held back, so that nothing was tuned on them, and their files were lost.
In their place a model wrote the twelve of `benches/planted/held-back`, blind, from the crate's source. They were first run for [release 0.4.0's figures](#release-040).

Each of the first 24 changes the event log of one of the first four default runs, so the stock workload reaches them all. That does not show that a check can see them.

## The method

Each edit gets `seedbed run network --jobs 1`, with the list of `suites/sigp-discv5.toml` and seeds of its own. A catch is a failure that:

- is in a group that the list does not cover,
- has a shrunk schedule of at most 12 decisions,
- reproduces under `replay --shrunk`,
- and does not fail that check under `replay --shrunk --adapt` on the unchanged crate.

Its cost is the processor time of the command and all its descendants when the verdict was printed. That is 2 to 4% more than the verdicts' own
`cpu_s` and `shrink_cpu_s`. The two replays are not counted. Adapting can take over a minute, so the night is paused for them. The share of new runs is the sum of `cpu_s` over that time, on the unchanged crate.

| Choice | Why |
| --- | --- |
| One build holds every edit, and a byte of the executable selects one | Compiling the crate and the scenarios again takes 21 to 34 s for each edit. Nodes see no real environment, and a parameter would need a change to the example. With a byte, each edit is a build with its own digest, as a commit would be |
| The unchanged crate is that build with none selected | Its log hashes equalled those of the ordinary build in 16 of 16 runs: ten of 50 nodes with one check, and six of 6 nodes with all, four of which failed |
| The file is adapted away from its own build | Beside it, `--adapt` measures the old build to confirm a fix, which the definition does not ask for. It still found the crate's own failures on the unchanged crate in 23 of 23 tries |
| Time is read at each verdict | A command for each seed would pay for starting, and for the first run's repeat, every time |

As a control, the unchanged crate got a night with nearly the whole list taken away. Five of its own groups were small enough, and none counted as a catch.

One harmless edit at first drew a challenge's nonce a byte at a time. It changed no log in ten runs, so it tested nothing, and has drawn one number since the first night below.

## Release 0.3.0

Two nights gave each edit 90 core-seconds, on 32 cores at a load of 20 to 140. The budget held at most five runs, and sometimes none.

| Set | Caught within 60 s | Within 90 s | In either night | Median, s |
| --- | --: | --: | --: | --: |
| The twelve in the repository | 7, 3 | 7, 5 | 9 | 52, over 90 |
| The twelve held back, and since lost | 2, 3 | 2, 3 | 4 | Over 90 in both |
| **All 24** | **9, 6** | **9, 8** | **13** | **Over 90 in both** |
| Three harmless edits | 0, 0 | 0, 0 | 0 | |

On the unchanged crate, 23% and 17% of the time went to new runs, in three runs each. The harmless edits had only 16 runs in all, which is weak evidence.

| Regression | `--seed 1676570528` | `--seed 3205689069` | Check |
| --- | --: | --: | --- |
| `expiry-leaves-queue` | | 74.5 | `request-ends-once` |
| `bad-signature-spends-challenge` | 26.4 | 27.8 | `valid-handshake-accepted` |
| `second-challenge-unreported` | | | |
| `later-part-undercounted` | 22.7 | | `datagram-fits` |
| `middle-part-overwrites` | 44.4 | | `lookup-finds-closest` |
| `tag-left-out-of-budget` | | 60.1 | `answer-true` |
| `no-resend-under-new-keys` | | | |
| `handshake-record-ignored` | 59.8 | 46.7 | `table-kept` |
| `silent-peer-never-updated` | | | |
| `ping-one-ahead-ignored` | 33.4 | | `table-kept` |
| `one-failure-evicts` | 18.3 | 37.8 | `lookup-finds-closest` |
| `peer-pinged-once` | 35.8 | | `upkeep-runs` |

An empty cell is a miss. One night's figure for twelve regressions is mostly luck, so compare several.

## Release 0.4.0

Three nights of e78ab64b gave each edit 60 core-seconds, all at once on 32 cores. Their seeds were 3365688767, 1348143912 and 43087741. The host was slow in the first.
[The release's figures](figures-of-0.4.0.md#catching-regressions) put them beside 0.3.0's and the goals.

| Set | Caught | Median, s |
| --- | --: | --: |
| The twelve open ones | 12, 12, 12 | 12.2, 4.3, 6.4 |
| The twelve of `held-back` | 8, 8, 8 | 18.7, 13.3, 27.3 |
| **All 24** | **20, 20, 20** | **13.3, 11.0, 9.6** |
| Three harmless edits | 0, 0, 0 | |

On the unchanged crate, 71, 78 and 74% of the time went to 240, 358 and 343 new runs, with no unlisted group.

| Held-back regression | First night | Second | Third |
| --- | --: | --: | --: |
| `previous-keys-forgotten` | 5.7 | 6.0 | 15.8 |
| `second-request-not-queued` | 6.7 | 11.8 | 2.6 |
| `timeout-strands-queue` | 5.1 | 13.6 | 5.0 |
| `dead-session-kept` | 51.6 | | |
| `handshake-request-sent-twice` | | | |
| `changed-returner-not-promoted` | | | |
| `finished-reply-clears-others` | 16.6 | 8.5 | 28.5 |
| `partial-reply-misses-lookup` | | 13.0 | 26.8 |
| `request-closed-one-part-early` | 20.8 | 10.2 | 27.7 |
| `older-relayed-record-adopted` | 9.4 | 2.9 | 1.3 |
| `pong-compared-with-own-record` | 13.3 | 23.5 | 10.3 |
| `eviction-candidate-not-pinged` | | | |

The open twelve were in view while the checks and the mix of sizes were chosen, and their median is a third of the others'. So the held-back figure is the one to expect for a new bug.

Each miss had 165 to 350 runs, and no new group of any size. Three regressions were never caught. We have not looked at whether the workload reaches them, or whether a check could see them.

## Twelve in the defences

`benches/planted/defences` has twelve more, in the crate's defences and its handling of bad peers, and two harmless edits. They are model-written, by a model that had read
the crate and the manual's pages on the adapter and on bad peers, but no check. That they are defects is model-labelled. All were written before any was run, and none was replaced.

Each got up to 200 default runs of `lighthouse` or `reth`, which is the size of the suite that `seedbed init --discv5` writes, in a project outside the checkout. A catch is a group
that the shipped known list does not cover, and that the unchanged crate does not have on those seeds. Each catch had a schedule of at most 12 decisions. The table gives how many runs it took.

| Regression | First score, seeds from 910000 | After the fixes, from 930000 | Check |
| --- | --: | --: | --- |
| `credit-hoarded` | 1 | 8 | `defences-kept` |
| `total-limit-bans` | 1 | 1 | `delivery-handled` |
| `exemption-kept` | 4 | 8 | `defences-kept` |
| `timed-ban-ignored` | 4 | 21 | `defences-kept` |
| `table-filter-skipped` | 4 | 22 | `defences-kept` |
| `subnet-limits-swapped` | 1 | 1 | `table-kept` |
| `incoming-limit-ignored` | 56 | 110 | `defences-kept` |
| `one-vote-wins` | 1 | 1 | `record-true` |
| `first-address-never-learnt` | 14 | 8 | `record-true` |
| `wrong-distances-accepted` | Twice in 200 | 52 | `defences-kept` |
| `challenges-answered-for-ever` | Once in 200 | 148 | `request-ends-once` |
| `parts-unbounded` | Missed | Missed | |
| **Caught** | **11** | **11** | |
| Harmless edits caught | 0 | 0 | |

- `parts-unbounded` changes the logs of 1 to 3 runs in 200, but no rule says how many parts a node may read.
- `incoming-limit-ignored` and the two catches of bad peers are rare enough for a sweep of 200 to miss.
- At the first score, the unchanged crate had five unlisted groups under `reth`. At the last it had none.
- A score in between, on seeds from 920000, was 10, since [the list hid `table-filter-skipped`](bugs/RA8-filter-hidden-by-the-list.md). So the last score is not blind.

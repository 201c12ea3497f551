# Counting known failures, and shrinking in two stages

Counting has since been [deleted](#no-counting).

A default sweep of the `discv5` crate searched for 15% of its time. The rest proved listed failures again, while a new one often stayed a follower with thousands of decisions.
Figures here are from a busy machine, where one attempt's time varies twofold.

## One execution

A run with a list goes to its end at once. For each failure the build reports the hash that an attempt which stopped there would have had, so the verdict's hash does not depend on the list.
The file needs no schedule, since the seed regenerates it. A run without a list still stops at its first failure first: it needs that attempt's schedule anyway, and its alarm comes sooner.

| Question | Choice | Why |
| --- | --- | --- |
| Where is the list? | Beside the run, in the lease and the file | In `Run`, the build would see it, and earlier builds refuse unknown fields |
| A failure that only a wide id covers | Shrink it until it is free or is given up | Counting it would hide any new bug with that cause behind every known failure |
| A failure of the user's own check | Count it only if every fault of its run leads to a listed id | Its id names the fault that it needs |
| Which get the tenth? | Each with a chance of its run's events over seven times its expected cost | One seed in ten would give small runs many times a tenth. Events, unlike seconds, are the same for an audit |
| The repeat without sharing | As often as for a pass | It was made for every short run that failed, which would have been most of a night of small runs |

In 800 runs of the crate, 17 of 793 failures were shrunk, in 12 s beside 126 s of runs.

A long schedule is no longer recorded by executing the run again. The whole run's schedule is replayed up to the failure, which halves the cost of reaching a later one.

## Two stages

Every failure that is not listed is now shrunk, followers too, so each must be cheap. One whose group does not depend on shrinking stops about ten attempts after it is small: a median of 45 attempts,
over 64 failures of nine defects and the crate, of which 63 came out small. A user's own check keeps every pass, since a spare restart would change its id.

Polishing is done by the command that submitted the sweep. Doing it on workers would need a new kind of job and of record, for a few seconds' work for each group.

## One answer, whoever ends the sweep

Polishing is the first to replay and shrink a counted example, so it can turn a sweep red (WE1, WE6). At first only `run` and `sweep` did it.

| Option | Outcome |
| --- | --- |
| Polish no counted example, so that the verdicts alone decide | Rejected. A short test seldom has a failure chosen for shrinking, so both of those cases would be green again |
| `wait` always executes the build | Rejected. Any submitter's key could then run code on a reader's machine |
| Polish on the workers | Not built, for the reason above. It is the only one that would let `verdicts` pass |
| `cargo test` polishes, and so does `wait` for its own key's sweep or with `--trust-build`. Whatever leaves a known example unpolished exits 106 | Chosen |

The examples and their budgets depend only on the verdicts, so each command polishes the same ones with the same result.

## The list changes no failure

Counting had three costs in answers. The list chose each failure's budget, and so its id (AM3, AM7). One example stood for a group (AE3). And only a client knew what it had polished (JK1).

| Question | Choice | Rejected |
| --- | --- | --- |
| What decides an id? | The first stage, whose budget depends only on the failure's place in its run | Ids that shrinking cannot change. A coincidence would then stay in the id |
| Which failure gets a third of the budget? | The run's first. A new one behind known ones gets a sixteenth, as it does without a list | A third for each, which makes a red night several times as long |
| May polishing move a failure to another group? | Only by freeing a follower that is not listed by its own id | Always, as before. Its new id was one that no run without the list would print |
| Which counted failures are polished? | Those of the lowest runs, within 200,000 datagrams | A budget in seconds, which lets the machine decide. All of them: at 0.7 s each, the 793 above would take over four times as long as their runs |
| When? | After the last verdict | While verdicts arrive, since two clients then execute different runs |

With that budget, the case of AB10, whose 1,200 tiny runs all fail, took 40 core-seconds. `suites/sigp-discv5.toml` stayed green and left out 11 failures. It took 108 core-seconds, of which 67 went to runs, their shrinking and audits.
Each was run once, on a busy machine. Shrinking all of a night's known failures was not measured again.

## Where it stands

`benches/planted/run` and `benches/red-night` print these.

| Figure | Target | Measured |
| --- | --- | --- |
| New runs' share of a green night of the crate | 75% | 57% and 63% of the first minute. 70% of 800 runs, with polishing |
| Twelve runs of 50 to 90 nodes with `seq-reset-on-restart` or `duplicate-part-counted`, over their time in runs | 2 | 2.6 and 3.5, without polishing |
| Leading groups in 100 runs, for each of seven defects | Median 1, at most 3 | 1, 1, 1, 2, 2, 3 and 6. Of their 16 examples, 14 were small |

A few failures that no pass can shrink take most of a red night. With two defects and twice today's budget for each later failure, it cost 9 and 13 times its runs.
The third row had an eighth of the budget for every failure, which left five of six failures of `request-stranded` large. So a run's leading failure now gets a third.
The price is that one stubborn failure can hold up a single job for a minute.

The extra leading groups do come free of earlier failures, so nothing shows them to be one bug. They were not folded, since a second bug would look the same.

## A second look, attempt by attempt

Each attempt was logged with the pass that made it. Both sides of a row had the same build and seeds, on 32 cores at a load of 60 to 320. Each was run once.

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| A follower that is too long to store is not executed twice more. That was always meant, but it became a follower only after those attempts | One such failure, of 774,000 events | 21 s | None |
| That, and no extra replays in a hasty budget, and no passes with fewer than three replays left | Ten runs of 50 to 90 nodes with `seq-reset-on-restart`, over their time in runs | 3.6 | 1.35 |
| The same | With `duplicate-part-counted` | 4.2, and 28 of 33 failures small | 3.9, and 25 of 33 |
| Extraction in small networks from 1,000 events, and of what a search finds | Shrinking in the crate's seeds 0 to 299, and in 1,000 to 1,799 | 8.8 s and 12.3 s | 3.7 s and 12.5 s |
| Brief polishing of known groups, with a counted example from the smallest run | The crate's seeds 0 to 799: time outside the verdicts, and new runs' share | 122 s, 39% | 38 s, 61% |
| [Folding variants](grouping-failures.md#variants), which are then polished briefly | 500 default runs with `duplicate-part-counted`: time outside the verdicts | 40 s | 27 s |
| A search counts the fixed nodes, and polishing searches among fewer nodes | Most nodes in eleven polished failures of the planted TCP handshake | 4 | 3 |
| All but the choice of example | Median catch of the twelve open regressions | 4.6 s | 5.0 s |

So the catch did not move. Shrinking was under half of it in four of the five middle cases that were logged. A short run that fails is also repeated without sharing, at three to four times
its own cost, and so is one green run in twenty. That is a check, so it stays, and it is probably most of what keeps a green night from 75%.

With `duplicate-part-counted`, replaying up to each later failure alone costs more than the run. One replay that surveys them all would halve that, and was not built.

These lost:

| Attempt | Result |
| --- | --- |
| A sixteenth of the budget for a counted example | The case of [WE6](bugs/WE6-polished-into-a-new-failure.md) was green again, so it gets a third |
| [A third of the share](../experiments/thinning) for a later failure of the same check | The third row fell to 2.6, but only 15 of 33 failures were small |
| Another instance after 150,000 events | Deletion never finished, so `request-stranded` was left with 60 to 160 decisions in most rounds |
| [Deleting steps first](../experiments/thinning), in sketches | 15 of 34 failures of `request-stranded` were small against 14, for 3% fewer events. Three other defects cost up to a fifth more |
| A walk that gives up after 30,000 or 120,000 events | None and three of seven were small, against four of nine |

## What did not pay

The same 64 failures, by attempts:

| Shrinker | Small | Median | Mean |
| --- | --: | --: | --: |
| Chosen | 63 | 45 | 58 |
| [Probabilistic delta debugging over sketches](../experiments/thinning) before deletion | 62 | 45 | 66 |
| The same, expecting three needed decisions in place of six | 63 | 46 | 57 |
| No extraction among four nodes or fewer | 63 | 44 | 59 |

So small networks get extraction only in long runs. Where extraction fails it costs about 35 attempts, and the search after it about 15.

The fork server was profiled and left alone. An attempt of two nodes for one second costs 2.5 ms with the reference node and 11 ms with the crate. Fork is 12% and 5% of those.
Zeroing huge pages for the heap is 29% of the crate's.

## No counting

Every budget above left a sweep that was large enough to pass what a smaller one failed ([AB10](bugs/AB10-known-failures-are-sampled.md)).

| Option | Outcome |
| --- | --- |
| Give 106 when the budget leaves any out | Rejected. No large night with a list could be green |
| Let the client polish them all | Rejected. One machine would do most of the work of a thousand |
| Each run shrinks all its failures | Chosen. It deletes the choice, and the work grows with the fleet |

A follower that only a wide id covers used to get its last chance to stand alone on the client. Its run now gives it that, and keeps the result only if it is red.

# A small kit for any discovery protocol

## The problem

Tried as a new user would, `litep2p` took 258 lines, which judged only that lookups end. The discv5 kit took 103 more, and 14 of its 22 checks never judged anything, since it wants
single requests, numbered records and table events. The crate's hang was found only after a limit on connections was guessed from its source.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| What does a node report? | Ids, with a function from secrets to ids; or only addresses | Addresses. The simulator knows who was at each, and the adapter needs no way back from its own ids |
| One command, or one to find and one to list? | An enum, or one struct whose target a list ignores | One. Every adapter would have had an arm for the case that never comes |
| Reuse the discv5 kit's judge? | Translate answers into its events, or share only the parts that know nothing of discv5 | The parts: parameters, sizes, shapes, churn, joins, Zipf's law, identities, the rule for growth and the lookup time. Its history needs a published record and labelled datagrams. So a lookup's deadline is kept in both kits |
| When must a node be found? | Whenever a path was undisturbed, or only after all faults and a declared time | After. Without reading packets, nobody knows which paths an answer depended on. The price is that a bug which heals within `settling` is only measured, as `share of live nodes missed` |
| Who rejoins a split network? | The kit, by a command in the calm tail; or the node, by trying its bootnodes again | The node. A command would hide a node that does not rejoin, and shrinking could remove it and fail a correct one |
| What if every bootnode is gone? | Work out which islands are allowed, or judge only with the first bootnode in place | The second. So the churn only restarts that node, and the strategy's `move` is off. A sweep that never judges is not green |
| Settings for each node, or for each run? | | For each run, through `choose`, which is already recorded and shrunk. Many settings must agree across a network, and with a draw for each node no large run would have only defaults |
| Traffic | Compare later minutes with earlier ones, or a declared budget | A budget, as a mean over nodes. A refresh every five minutes would look like growth, and a bootnode sends far more than the rest |

None of the other options was built.

**One miss was too strict for a real DHT.** With default settings, 4 of `litep2p`'s first 16 runs missed a live node, each time because two dials crossed. Listing those groups would have hidden every bug that loses a node.
So a node may promise several `tries`, and the scenario repeats a miss by commands that shrinking cannot remove. With five, 48 runs of 3 to 11 nodes passed. The default stays at one, which is how the defect was found.

**The examples are members of the workspace, behind a feature.** `litep2p` alone adds minutes of compiling and needs `protoc`, and as a plain member it would change the features of every other package.
As a project of its own, `--package` would not find it. So the command now turns on a test target's `required-features`.

## What a tester's defects changed

| Question | Options | Choice |
| --- | --- | --- |
| A node ends by itself (NP1) | Fail at once; restart it as an operator would; or demand that it be back once settled | The last. Some protocols exit on purpose when they learn that they were declared dead, and a service manager starts them again. Only an exit within `settling` of a fault is taken for that, which bounds the run |
| An outage that outlasts the timeouts (NP2) | Longer faults in step 1 of every run; one outage at the end of a long run; or one near its start too | The last. The late one tests a network that is minutes old. With only that one, a node that never evicts was first caught at 607 s, and shrinking ran out of budget at 4 nodes and 13 decisions |
| tokio's timers (NP4) | Read its private wheel; count tasks; or only say so | Count tasks, which is a stable metric, and say what is left |
| A leak for each lookup (NP4) | Compare memory around the probes; or repeat the same lookups | Repeat. New targets fill a correct node's caches, and the same four do not |
| A check that the parameters leave no occasion (NP5) | List it, as the full kit does; or demand it | Demand it, with a waiver by name. Above 50 nodes one seed in 16 is then long, or no default sweep of a crowd could be green |

After these changes the correct test nodes passed 2,100 fresh seeds. `memberlist`'s 200 runs had 9 panics of its known defect, two of them at a second place.

## A false alarm of `settles`

`litep2p`'s seed 131 then failed, since the first bootnode's memory grew while another node repeated lookups (SQ1). The guesses were a leak, a cache and a table that doubles. It was none of them.
Each connection has 576 KiB of buffers for Noise, and the log shows that node going from 0 connections to 12 and back every 30 s. Samples were taken only between lookups, which took 30 s or more.
So a period had three to five samples, and their least was 0 connections in the first period and 6 in the last.

| Option | Choice |
| --- | --- |
| Raise the example's `memory_growth` | No. It would have to be 7 MB, and every user of TCP would meet the same alarm |
| Sample during lookups too | Yes. More samples can only lower a period's least. A period still ends between lookups, so it has a sample in which the asking node is at rest |
| Demand growth in every period | No. It misses a leak into one vector, which grows only when it doubles, and still blames a cache that takes three minutes to fill |
| Watch a node that has grown for as long again, and fail it only if it passes its highest period by as much once more | Yes. Only runs with a suspect get longer. A leak is reported four minutes of virtual time later |

The rejected options were not built. No finite run can tell a leak from a cache that is still filling, which `docs/limits.md` says.

With the new rule seed 131 passes, as do 240 fresh seeds of `litep2p` with default settings. Of 100 with drawn settings, 80 passed and 20 had its known hang. Of 300 fresh seeds of `memberlist`, 290 passed and 10 panicked.
One of those is at a third place that reads the stale index, and is now listed.

## Evidence

These figures are from before those changes.

A small gossip node has 15 defects, 13 of which between them fail every cause of every check. Each is met within 64 seeds of six nodes. Its lookups time out at the very instant of their deadline, and one defect is a microsecond later.
Without a defect it passed 3,000 seeds as a list and 3,000 as a directory, at the default sizes. The lists took 143 core-seconds. Of those runs, 2,916 judged `node-rejoins`, 2,076 `dead-node-dropped`, 879 `live-node-found` and 750 `settles`.

| Crate | Lines | Runs | Result |
| --- | --: | --- | --- |
| `litep2p` | 60 | 64 default seeds, 85 core-seconds | 14 failed, first at seed 23. The 13 that were shrunk are its hang, and one of 5 nodes shrank to 4 nodes and 10 decisions |
| | | 500 nodes with 345 crashes, through a local cluster | Passed, in 212 core-seconds and 9.5 GiB. The default `memory_limit` is too low for it |
| `memberlist` | 54 | 770 default seeds | 13 panicked. The 8 that were shrunk are one defect |
| | | 500 nodes with 296 crashes, through a local cluster | Passed, in 130 core-seconds and 0.9 GiB |

The large runs are seed 1 with `duration=10s`, `settings=default` and `shape=gentle`, and for `litep2p` only the probes' lookups. The machine was busy, so only processor time is given.
`memberlist`'s first large run failed with a `settling` of 150 s: a node still had the old address of one that had moved. The crate exchanges its whole state only every 150 s at that size, so the example's promise now grows with the network, to 400 s.

Not done: repairing the two crates. A repaired `litep2p` with a limit of two connections may well miss live nodes five times in a row.

## Ten planted bugs

A model that wrote neither the kit nor the adapters chose them from the crates' sources. It had read the kit's manual and checks, so it was not blind, but it chose all ten before it ran any, and replaced none.
They are in `benches/planted/small-kit`, in the form that `planting.py` reads. `benches/planted/run` builds only `discv5`, so a throwaway script applied them to one copy of each crate and called its `Bench.measure`, with `--seed 77`.
That is one default run on one core with the suite's known list, for 60 core-seconds. A catch is a new group of at most 12 decisions that the unchanged crate does not fail. The machine was busy, and there was one round.

| Crate | Part | Bug | Result | Core-seconds |
| --- | --- | --- | --- | --: |
| `litep2p` | Lookups | `failed-peer-among-results` | Caught by `dead-node-dropped`, with 4 decisions | 1.7 |
| | | `failed-dial-not-reported` | **Missed.** Runs fail, but none was reported as new | |
| | Eviction | `disconnect-evicts` | Reported by `node-rejoins`, but **with 818 decisions** | 24.6 |
| | Restarts | `crash-strands-request` | **Missed.** Runs fail, but none was reported as new | |
| | | `new-address-ignored` | **Missed** in 27 runs, and in 40 with default settings | |
| `memberlist` | Lookups | `list-holds-the-dead` | **Missed** in 125 runs | |
| | Eviction | `death-needs-newer-incarnation` | Caught by `dead-node-dropped`, with 12 decisions | 6.9 |
| | | `refutation-leaves-suspicion` | Reported by `node-rejoins`, but **with 1,365 decisions** | 26.1 |
| | Restarts | `refutation-does-not-skip` | **Missed** in 87 runs | |
| | | `reclaim-needs-newer-incarnation` | **Missed** in 144 runs | |

**The goal of eight is missed.** Two were caught, and two more were reported with long schedules. On those two seeds the unchanged crates show no unlisted failure.

- **A known hang hides new ones.** Both planted hangs shrink to `5dbbdf0f0e`, the group of `limit_hangs_lookup`, whose id does not hold the setting that it needs. With `settings=default` and no known list they are caught
  in 31.5 and 6.3 core-seconds, which makes six of ten reported. `suites/litep2p.toml` would tolerate them too.
- **The other four misses were not traced.** From the source, each should heal within `settling`, by reaping, by repeated refutations or by a peer that has the new address. If so, they are the price of judging only a settled network.
- In a copy of `memberlist` its known panic has other ids. A first round lacked those, and spent its time on that panic. The four bugs that it missed were run again on the same seeds with those ids listed, and the table has that round.

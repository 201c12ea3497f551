# AB4. The default run was made smaller for speed, and misses defects that 0.3.0's default caught

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

A default run had 50 nodes for a minute. Most now have under 15 nodes. The score on mutants fell from 227 to 205 of 300, though on other mutants.
Four that 0.3.0 caught now survive: three in which a request never adopts a repeated challenge, and a lookup that asks past its deadline.
2c1d1bf7 first gave each mutant 500 to 800 seeds in place of 16, which had caught 176. That is fair, since the time is the same.

Run: each of the reference node's 49 defects got the seeds of `suites/pull-request.toml`, 0..500. 48 failed within 71 runs. **`fetched-record-overwrites` passed all 500.**
0.3.0's default fails it at seed 10. From three fresh starts, 0.4.0 needed 99, 215 and 389 runs, so the default 100 runs missed it in three of four tries.
For each core-second 0.4.0 is no worse on that defect. But the default count of seeds did not grow when the runs shrank.

- **Class:** Wrong pass
- **Evidence:** a0a7c370, mutants.md, mix-of-sizes.md. Run
- **What would settle it:** Score both defaults on the same defects and budget

**Fixed in part.** `suites/pull-request.toml` has 2,000 seeds. And the default 100 runs then caught each of the 49 defects, the slowest at run 71. That one is caught in 4.4% of runs, and in 0.6.0 [first at seed 132](../tests-changed-for-0.6.0.md#the-rarest-defects).

`fetched-record-overwrites` needs a newer record to overtake a fetch. While one is open, a strategy's prompt between the two nodes now makes that record, or asks for it.

| Tried | Failures in 600 runs |
| --- | --: |
| Nothing | 1 |
| Every node updates five times, or twenty times, as often | 3, 14 |
| Four nodes update twice in a row | 3 |
| The same, with a ping after the first and a request for the record after the second | 19 |
| Prompts that ask whoever is behind for the record | 1 |
| **Prompts that update, or ask, while a fetch is open** | **23** |

The fourth changed the declared workload, which made every kept regression of the stock scenario stale. The last changes only what a strategy invents.
`the_default_runs_race_a_fetch_with_a_newer_record` tests it, and the old code passed 400 seeds. The runs to catch all 49 went from 846 to 514. Two defects that need a bad peer went from 13 runs to 70.

**What is left.** A node that never adopts a repeated challenge fails at run 242. A lookup that asks past its deadline passes 3,000 default runs, since it needs some forty dead peers in one lookup.
Both need more of the large, long runs than the mix has. Expected to fail: `tests/open-bugs/kit/AB4`, for the second.

That lookup was first caught at run 13 with 50 nodes for a minute, at run 31 with 40 nodes, and in none of 32 with 50 nodes for ten seconds. The mix has one run of 15 to 50 nodes for a minute in about 250.
So no share of it would do within 100 runs at today's cost. Prompts that invent dead peers might, and there was no time to build those.

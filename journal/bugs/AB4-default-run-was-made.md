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

**Fixed in part.** `suites/pull-request.toml` has 2,000 seeds, and catches all 49 defects. `fetched-record-overwrites` takes 906 runs, and each other at most 71.

**What is left.** The default 100 runs still miss that defect, and the four mutants were not run again. Expected to fail: `tests/open-bugs/kit/AB4`.

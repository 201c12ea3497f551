# K30: Elections, memory and slow followers at a million verdicts were never explained

Status: not a bug

It is merged into [K64](K64-not-run-on-1000-machines.md), since only a night on that many machines can show whether anything is left. On one machine, nothing is at about the same rate.

**Found by** a reading of the project's own journal and manual.

**How it showed.** Earlier measurements saw five elections with no fault, a leader of 2 GiB under full audit, and followers that
applied nothing for 25 to 38 s.

**Cause.** Not known. Each has a likely cause, which was fixed then; see `full-links.md`, `fleet-histories.md` and
`retirement.md`.

**Fix.** None, since two attempts to see them again failed. The ledger's benchmark gained `--audit`, and saved a million verdicts under full audit on three coordinators, from 200 stand-in
workers. Halfway the leader was killed and its disk emptied. The first attempt had a busy machine, and reached only 4,900 verdicts a second. The second ran three times on an idle one with 32 cores.

| Seen before | In the second attempt |
| --- | --- |
| 12,000 to 15,000 verdicts a second | 11,300 to 11,900 |
| Five elections with no fault | One, for the kill |
| A leader of 2 GiB | 524 to 527 MiB |
| Followers that applied nothing for 25 to 38 s after a copy | 0.5 s at most, which is how often they were asked. The copy took 1.8 to 2.1 s |

This was over loopback, with verdicts that had no coverage. The earlier figures came from many machines, which could not be had. Nor did 1,000 stand-ins cause an election when they [overloaded a starved leader](AB13-leader-behind-falls-further.md).

The attempt first failed because the benchmark could no longer read its own verdicts. It stored them by position, and a verdict now leaves fields out. It uses the verdict's own encoding now.

**Test.** None. `cargo bench -p seedbed-fleet --bench ledger -- --suite benches/million.toml --audit 100 --rate 30000 --fault empty` repeats the attempt.

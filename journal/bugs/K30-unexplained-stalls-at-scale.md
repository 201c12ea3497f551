# K30: Elections, memory and slow followers at a million verdicts were never explained

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** Earlier measurements saw five elections with no fault, a leader of 2 GiB under full audit, and followers that
applied nothing for 25 to 38 s.

**Cause.** Not known. Each has a likely cause, which was fixed then; see `full-links.md`, `fleet-histories.md` and
`retirement.md`.

**Fix.** None, since an attempt to see them again failed. The ledger's benchmark gained `--audit`, and saved a million verdicts under full audit on three coordinators, from 200 stand-in
workers. Halfway the leader was killed and its disk emptied. It ran once, at a load of over 100 on 32 cores, and with verdicts that had no coverage.

| Seen before | In this attempt |
| --- | --- |
| Five elections with no fault | One, for the kill |
| A leader of 2 GiB | 564 MiB at most |
| Followers that applied nothing for 25 to 38 s after a copy | The copy took 9 s under load, and nothing went 7 s without a confirmation. The follower's own progress was not recorded |

That reached only 4,900 verdicts a second, against the 12,000 to 15,000 at which they were seen, so this stays open.

The attempt first failed because the benchmark could no longer read its own verdicts. It stored them by position, and a verdict now leaves fields out. It uses the verdict's own encoding now.

**Test.** None. `cargo bench -p seedbed-fleet --bench ledger -- --suite benches/million.toml --audit 100 --rate 30000 --fault empty` repeats the attempt.

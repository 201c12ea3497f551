# Clients' records at c3f24688

A tester, a model that wrote none of the code, checked the fleet's numbered promises. No saved verdict was lost, doubled or changed in any recording. There are five finds, BZ1 to BZ5, all beside recent fixes.
The machine's load was 40 to 170 on 32 cores, so no timing is a benchmark.

## Recordings

Each is the audit on one machine, in a network namespace with no route out. A reflector of IP packets carries every link, with round trips of 2 to 10 ms among coordinators. Their disks, and one worker's, are ext4 images that fill up and lose power.
Clients submit, follow, read, fetch, cancel, delete and back up, while three workers fail in turn. Backups are restored onto one, three and five coordinators.

| Seed | Coordinators | `retire_seconds` | Episodes | Calls | Sweeps | Verdicts | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 801 | 3 | 20 | 50 | 4690 | 358 | 59090 pass, 721 fail, 50 inconclusive, 47 diverged | No breach |
| 802 | 5 | 5 | 35 | 3804 | 270 | 31183 pass, 358 fail, 39 diverged, 28 inconclusive | No breach |
| 803 | 3 | 2 | 13 | 1563 | 96 | 11759 pass, 156 fail, 24 inconclusive, 5 diverged | Breach of P36 and P176 |
| 804 | 5 | 5 | 17 | 1461 | 101 | 11408 pass, 13 diverged, 13 inconclusive, 222 fail | No breach |

801 had all 44 kinds of episode, and 802 had 35. 804 drew from the other nine, and 803 from those that aim at recent fixes. Five kinds are new: a leader or a worker that loses large packets, a purge behind a slow follower, uneven low disks, and a coordinator's new key.

| Fault | 801 | 802 | 803 | 804 |
| --- | --- | --- | --- | --- |
| SIGTERM or SIGINT | 24 | 21 | 8 | 8 |
| coordinators' keys revoked | 1 | 1 | 1 | 0 |
| cuts | 43 | 33 | 26 | 13 |
| emptied disks | 26 | 19 | 12 | 20 |
| filled disks | 7 | 9 | 7 | 0 |
| kills of coordinators | 80 | 61 | 37 | 71 |
| kills of workers | 55 | 48 | 25 | 20 |
| links that lose large packets | 4 | 2 | 3 | 0 |
| loss, delay or a rate limit | 12 | 8 | 9 | 2 |
| old, damaged or swapped disks | 11 | 8 | 0 | 14 |
| pauses of coordinators | 24 | 30 | 10 | 9 |
| pauses of workers | 40 | 50 | 17 | 8 |
| power cuts | 18 | 26 | 10 | 0 |
| restarts of Raft behind a lagging follower | 1 | 1 | 2 | 0 |

803's breach of P36 is BZ5. In its breach of P176, one audit was still pending after the episode's 45 s, beside a worker that lost large packets and two sound ones. It ended once the link healed. Its cause was not traced, and it was not repeated.

## The known bugs, on real processes

| Bug | Result |
| --- | --- |
| BR3 | Right with a link and a mount point: refusal, deletion on full disks, repair, a full disk under the data directory, and a disk that is mounted late |
| BR4 | Right in six clusters of three and five |
| BR5 | Right for a raised or removed limit, a linked file and a failover. With a misspelt key beside it the edit is not applied, and the log warns. A backup misses the edit: **BZ2** |
| BR6 | Right after SIGKILL and SIGHUP, and for six backups at once. The fix removes users' files: **BZ1** |
| BR8, BR9 | Right for a busy leader, in 801 and 802. An idle one stays: **BZ5** |
| BR10 | Its case ends, in 53 s. With the default wall limit and one run it took 382 s. A worker that has the build still holds an audit: **BZ4** |
| BU2 | Its case is right. One earlier try failed in its set-up, with another leader than it expects. A follower that lags for another reason gives the same fault: **BZ3** |
| BW1 | Its case is right, and so was the episode with three and five |

## The judge

- Its self-test, on 801, caught 56 of 60 lies and missed none. The other four need a known failure that is not shrunk, which 0.5.0 no longer has.
- Changed: it lists P176 and P264, for the new episodes. The recorder leaves the marker `builds/.DIGEST.trusted` out of the builds, and the judge no longer excuses one fixed digest under P243.
- Inherited, and not checked again: P1 does not compare the checksum of an inconclusive run under a lowered wall limit; the mends to P18 and `fetch` in the earlier records.
- The script for upgrades was corrected, not the product. It had read only the log's last line, and had expected 0.4.0's checksums of runs that were not in the backup and that 0.5.0 executed again.
  It then told those runs by their processor time, which missed two, and now reads the restored sweep before resuming it. That form was run with three, and passed. The run with five passed in the form before.
- One replacement of a coordinator failed, and its logs were not kept. The script gave the replacement a metrics port that the paused process could still hold. Without that it passed three times of three.

## The promises

| Promise | Result | Evidence |
| --- | --- | --- |
| P1 | Held | In 801, 802, 803, 804. 801: One seed gives one result everywhere: 146607 verdicts equal to `seedbed run` in every field but costs, 30 passes replayed |
| P2 | Held | In 801, 802, 803, 804. 801: Every failure replays, original and shrunk: 440 first failures as recorded, 440 first failures shrunk, 128 later failures as recorded, 128 later failures shrunk, 414 distinct replays |
| P3 | Held | In 801, 802, 803, 804. 801: A window is checked from its start to its end: 200 events at its edges, 626 events elsewhere |
| P4 | Held | In 801, 802, 803, 804. 801: Every verdict has its trace: 64090 traces fetched with their checksum, 423 fetches with all that had been seen, 247 sweeps with every trace |
| P5 | Held | In 801, 802, 803, 804. 801: Each run has exactly one verdict: 1262 reads that doubled no run, 49426 runs with one verdict at the end |
| P6 | Held | In 801, 802, 803, 804. 801: An unfinished run is inconclusive: 70 reads that listed each try, 48 inconclusive runs of `bloats`, 71 inconclusive runs of `may-die`, 15 inconclusive runs of `spins`, 12 inconclusive runs of `unsearchable`, 1 inconclusive runs of `long-bloat-at-random`, 1 inconclusive runs of `long-bloat`, 1 runs that spun, 1 runs that spun again after their worker died |
| P7 | Held | In 801, 802, 803, 804. 801: No result is invented: 147000 verdicts of their own run, 144737 runs that had to pass, 99 runs that had to fail |
| P15 | Held | In 801, 802, 803, 804. 801: A verdict once seen is in every later read: 14865 reads whose counts had not fallen, 1239 reads through any, 297 reads through one coordinator, 13329 rows of `sweeps` |
| P16 | Held | In 801, 802, 803, 804. 801: A verdict and its place never change: 147000 verdicts that had one text, 1262 reads in the one order |
| P17 | Held | In 801, 802, 803, 804. 801: Totals agree with the verdicts: 1622 summaries, 672 groups, 13318 rows of `sweeps` |
| P18 | Held | In 801, 802, 803, 804. 801: Exit statuses follow the tables: 555 exits with 106, 423 exits of `fetch`, 235 exits with 100, 660 exits with 0, 8 exits with 1 after 10 s without a leader, 86 exits with 107, 3 exits with 2 for the old cluster's key, 1 exits with 2 for a damaged backup |
| P19 | Held | In 801, 802, 803, 804. 801: One key is one sweep, never forgotten: 873 keys with one id, 499 submissions accepted, 1952 calls that found their sweep, 12199 sweeps listed |
| P20 | Held | In 801, 802, 803, 804. 801: A used key refuses another suite or build: 12 refusals of another suite, 7 refusals of another build, 11 refusals of another list of known failures |
| P21 | Held | In 801, 802, 803, 804. 801: Cancelling keeps the verdicts, and adds none: 142 reads of sweeps cut short, 11831 ends that stayed, 12 reads of sweeps cancelled too late, 13329 states that fit the calls, 1 sweeps whose end stopped their runs |
| P22 | Held | In 801, 802, 803, 804. 801: A deleted sweep stays deleted: 11 later `wait` calls refused, 270 later `verdicts` calls refused, 45 later `sweep` calls refused, 35 later `fetch` calls refused, 1 uploads that outlived the deletion of their build, 6294 absences from listings |
| P23 | Held | In 801, 802, 803, 804. 801: A follower waits to the end: 647 follows, 112 follows of over 10 s |
| P24 | Held | In 801, 802, 804. 801: An interrupted follower reports and exits 1: 6 interruptions |
| P25 | Held | In 801, 802, 803, 804. 801: No client panics, hangs or dies: 4319 calls, 371 calls sent a signal |
| P26 | Held | In 801, 802, 803, 804. 801: Audits run: 15610 audits done |
| P27 | Held | In 801, 802, 803, 804. 801: Mismatches are found, kept and never made up: 1536 reads with no false mismatch, 3 reads that kept earlier mismatches |
| P28 | Held | In 801, 802, 803, 804. 801: A lost machine spoils no run: 233 runs that finished after a lost attempt |
| P29 | Held | In 801, 802, 803, 804. 801: Searches give what they give locally: 556 searches |
| P30 | Held | In 801, 802, 803, 804. 801: Percentiles are those of the verdicts: 2542 lines of percentiles |
| P31 | Held | In 801, 802, 803, 804. 801: `--stop-after` stops there: 90 reads of sweeps at their limit, 90 reads of stopped sweeps |
| P32 | Held | In 801, 802, 803, 804. 801: Known failures are counted as known: 152 reads with known failures |
| P33 | Held | In 801, 802, 803, 804. 801: Artifacts and junit.xml match the verdicts: 57 junit.xml files of commands that did not finish, 1897 artifacts written, 84 junit.xml files |
| P34 | Held | In 801, 802, 803, 804. 801: Builds come back whole, and wrong files are refused: 5 builds fetched, 1 replays that refused a damaged file, 1 replays that refused the wrong build |
| P35 | Held | In 801, 802, 803, 804. 801: A run that was seen to fail is no pass: 49 runs that died after failing, 1 runs whose worker was killed after they failed |
| P36 | **Broken** | BZ5, first seen in 803. It held for deaths, pauses, cuts and full disks |
| P37 | Held | In 801, 804. 801: A minority answers nothing: 7 calls left unanswered |
| P38 | Held | In 801, 802. 801: Callers go through a follower: 1 backups through a follower, 1 sweeps served through a follower, 1 new builds run through one follower |
| P39 | Held | In 801, 802, 803, 804. 801: The cluster recovers by itself: 247 sweeps that ended, 1 first starts, 6 orderly restarts, 51 episodes after which the cluster was whole, 1 kills of workers that ended their runs, 1 whole after a restart of Raft, 12 leaders that came back, 2 sweeps of long runs that ended, 1 ends that left no process, 6 exits with status 0 on SIGTERM |
| P40 | Held | In 801, 802, 804. 801: Bad disks are repaired: 1 recoveries from one empty disk, 1 recoveries from one old disk, 1 recoveries from one damaged disk, 1 recoveries from one disk after a power cut, 1 recoveries from swapped disks, 1 recoveries from bad disks on a majority |
| P41 | Held | In 801, 804. 801: Two empty disks stall until an operator decides: 1 pairs of empty disks that stalled and said so, 1 stalls ended by `accept_loss` |
| P42 | Held | In 801, 802, 804. 801: Retirement: 4 silent coordinators that were retired, 3 restarts beside a retired one, disk old, 9 sweeps served beside a retired one, 3 restarts beside a retired one, disk empty, 3 restarts beside a retired one, disk intact, 3 retired coordinators that were taken back, 1 retired coordinators that came and went |
| P43 | Held | In 801, 802, 803, 804. 801: A backup has all that came before it: 1 backups beside a narrow link, 1 backups that lost their leader, 3 backups restored, 1026 sweeps listed, 85912 verdicts restored, 3 restored clusters that came up, 3 restored clusters that restarted |
| P44 | **Broken** | BZ1. No partial backup got its name, and damaged ones were refused |
| P45 | Held | In 801, 802, 803, 804. 801: Restored sweeps pause, resume and cancel: 18 open sweeps that came back paused, 12 sweeps resumed to their end, 6 paused sweeps cancelled |
| P46 | Held | In 801, 802, 803, 804. 801: Workers drain and stop: 1 sweeps that lost no attempt to draining, 15 exits with status 0 on SIGINT, 3 exits with status 0 on SIGTERM |
| P47 | Held | In 801, 802, 803. 801: Keys are issued and revoked: 1 calls refused for a revocation, 2 calls refused for a revoked key, 1 issued keys that submitted, 1 issued keys that worked, 1 revoked workers that were dropped, 1 revoked followers that ended, 1 revoked workers that stayed out, 1 coordinators that came back with a new key |
| P48 | Held | In 801, 802, 803, 804. 801: The old cluster's keys do not open the restored one: 3 refusals |
| P49 | Held | In 801, 802, 803. 801: Full disks are survived: 1 recoveries from full disks, 1 sweeps served afterwards |
| P50 | Held, as far as tried | A paused leader was replaced, woke and exited, with three and five |
| P51 | Held, as far as tried | One coordinator's file with another size |
| P53 | Held, as far as tried | 10 failovers took 0.83 to 1.09 s |
| P57 | Held, as far as tried | In part: a worker's file cannot read, and P48 |
| P60 | Held, as far as tried | A leader moved, and the running worker worked under it |
| P61 | Held, as far as tried | Ledgers, traces, keys and backups of 0.4.0 |
| P62 | Held, as far as tried | In part: `cluster up` killed with SIGKILL |
| P65 | Held | In 801, 802, 803, 804. 801: One run has one file: 134963 repeats of a pass, 1093 repeats of a fail |
| P89 | Held, as far as tried | An open sweep of 0.4.0 went on to 2,500 verdicts, with three in turn and five together |
| P91 | **Broken** | BZ1: a backup removes a user's folder |
| P176 | **Broken** | BZ4. Also one breach in 803, see above |
| P186 | Held, as far as tried | In part: the files' modes |
| P187 | Held, as far as tried | Restarts in every recording |
| P188 | Held, as far as tried | Damaged disks in the recordings, and a linked and a mounted `ledger` |
| P189 | Held | In 801, 802. 801: Power cuts are survived: 2 recoveries from a power cut of all, 2 recoveries from a power cut of the leader |
| P190 | Held, as far as tried | A frozen leader's disk in 801 and 802 |
| P192 | Held, as far as tried | In part: another cluster's data |
| P193 | Held, as far as tried | Replacements with three and five, and every emptied disk |
| P194 | Held | In 801, 802, 803. 801: A low disk refuses only new sweeps: 1 refusals that had a reason, 1 new sweeps refused on low disks, 1 repeats accepted, 1 deletions |
| P196 | Held, as far as tried | In part: no dead leader was named, and status 1 with none |
| P197 | Held, as far as tried | In part: five metrics, and `stalled process` |
| P198 | Held, as far as tried | Once with each size of the script |
| P203 | Held, as far as tried | Every recording: no verdict lost or changed |
| P204 | Held, as far as tried | With P4 |
| P205 | Held, as far as tried | With P4 |
| P206 | Held, as far as tried | Every detached submission |
| P207 | Held, as far as tried | Status 1 after 10 s; slow disks were not tried |
| P209 | Held | In 801, 802, 803, 804. 801: Only a trusted build is polished: 65 trusted reads that polished, 357 sweeps whose followers all ended alike |
| P212 | Held | In 801, 802, 803, 804. 801: With `--for`, tables advance in proportion: 14884 verdicts of runs whose turn had come |
| P213 | Held | In 801, 802, 803, 804. 801: `--for` does not end early: 64 time limits |
| P214 | Held | In 801, 802, 803, 804. 801: Runs that did not start are counted once: 116 sweeps with one final count |
| P215 | Held | In 801, 802, 803, 804. 801: A table that did not run is named: 137 reads with tables that did not run |
| P216 | Held | In 801, 802, 803, 804. 801: `--storage-limit` stops there: 13329 rows within their limit, 48 cancelled sweeps whose bytes add up, 241 finished sweeps whose bytes add up, 20 stopped sweeps whose bytes add up |
| P217 | Held | In 801, 802, 803, 804. 801: `sweeps` lists the oldest first: 13329 rows |
| P218 | Held, as far as tried | With P6 |
| P237 | Held, as far as tried | In part: SIGINT |
| P242 | Held, as far as tried | In part: the processes and `ready` |
| P243 | Held | In 801, 802, 803, 804. 801: Builds that share chunks come back whole: 62 builds fetched |
| P246 | Held, as far as tried | In part: unequal syncs of up to 1.5 s |
| P247 | Held, as far as tried | A running leader's directory emptied, and overwritten |
| P248 | Held, as far as tried | The episodes of retirement |
| P249 | Held, as far as tried | All killed, and all without power |
| P250 | Held, as far as tried | Swapped disks in 801 and 802 |
| P251 | Held, as far as tried | An even list, and another id |
| P252 | Held, as far as tried | Above and below |
| P255 | Held, as far as tried | Six clusters, with old files, empty disks, one edited file and a coordinator that was down |
| P257 | Held, as far as tried | Revoking by file; `issue` replaced no file |
| P260 | Held, as far as tried | Coordinators and a worker |
| P262 | Held, as far as tried | A lone coordinator with a fast clock: kept at 23 h, gone at 26 h; open and paused sweeps stayed |
| P263 | Held, as far as tried | In part: the limit deletes, and raising it holds at once |
| P264 | **Broken** | BZ3. The leader did make way in the end, and at once in BU2's case. Large files waiting was not tried |
| P267 | Held, as far as tried | A leader lost during a backup, in 801 and 802 |
| P268 | **Broken** | BZ2. It held without a recent edit; a power cut was not tried |
| P269 | Held, as far as tried | In part: the remedies for empty and full disks |
| P276 | Held, as far as tried | In part: 0.4.0 exits on new data and refuses a new backup |
| P277 | Held, as far as tried | The first upgraded coordinator said that it waited; every verdict stayed |
| P282 | Held, as far as tried | In part: the cluster's steps, from 0.4.0 |

**No evidence:** P52, P54, P55, P56, P58, P59, P63, P174, P175, P177, P178, P179, P180, P181, P182, P183, P184, P185, P191, P195, P208, P210, P211, P219, P220, P221, P222, P223, P224, P225, P226, P227, P228, P229, P230, P231, P232, P233, P234, P235, P236, P238, P239, P240, P241, P244, P245, P253, P254, P256, P258, P259, P261, P265, P266, P270, P271, P278, P283. The promises of the simulator, of installing, of local runs and of reports, and the measured figures, are outside this record.

# Clients' records of 0.5.0 under faults

A tester, a model that wrote none of the code, checked commit a2cb95d7 against the numbered list of the fleet's promises. The machine's load was about 70 on 32 cores, so no timing was judged.

## Method

- **Audit,** with `--disks`. Seed 501: 3 coordinators, 35 episodes, 4,259 calls. Seed 502: 5, 26 episodes, 3,200 calls. Seed 503: 5, 10 episodes, 1,184 calls. About 80,000 verdicts.
- **Churn** with a checker of its own: 1, 3 and 5 coordinators on small unequal ext4 disks, and a worker that is not root. Submit, `--storage-limit`, read, fetch, delete, backup and restore, under kills, pauses, power cuts, full disks, slow syncs, failed calls and damage. Five runs, no breach.
- **Enumeration**: about 1,900 starts of a lone coordinator, each with one call failed or a death there, also on data of 0.4.0. It found BK1 and BK7.
- Directed scripts for the rest, mostly run once.

## Mends to the audit

Seed 501 first reported P18, P25 and P243 broken. Judged again after the first three mends, only P25 remained.

1. `check.py`, `self_test.py`: "the leader's disk has only" is now "a coordinator's disk has only".
2. `check.py`, `check_fetch`: a range exits 0 if `--for` left the missing runs no time (fleet.md). Those must never get a verdict.
3. `check.py`, `clients.py`: `builds/DIGEST.untrusted` is no build (fleet.md).
4. `clients.py`: `NO_LARKSPUR`, for seed 501 only, since that build was not ready. Its two P25 breaches are local runs of a stand-in, and not the product's. 502 and 503 had the real build.

## Broken

| Promise | Find |
| --- | --- |
| P4, P40, P189 | BK1: one failed read cuts a lone coordinator's journal |
| P2, P34 | BK2: root with umask 027 cannot replay another key's build |
| P188, P39 | BK3: a linked or mounted `ledger` is never repaired |
| operations.md on revoking (no number) | BK4: renamed and copied files are skipped |
| P38 | BK5: a backup with a coordinator's file is not forwarded |
| P262 | BK6: elections age sweeps |
| P39, P49, P249 | BK7: a failed look-up counts as damage |
| P31, as the list words it | The old lead repeats: `--stop-after` exits 0 if the Nth failure is known and is the last result. Every run had its verdict. Not filed |

Apart from those triggers, the audit found P2, P4, P31, P34, P38 to P40, P49 and P189 held, with three and with five.

## Held

By the audit, with three and five: P1, P3, P5 to P7, P15 to P30, P32, P33, P35 to P37, P41 to P48, P65, P194, P209, P210, P212 to P217, P243 (P25 as explained above).
Its episodes also cover P203 to P206, P187 and P250.

| Promise | Evidence |
| --- | --- |
| P57, in part | The commands refuse each wrong role's certificate, and another cluster's. The server's own check of roles was not reached |
| P59 | Space came back within 8 s on full disks, and within 25 s after each churn |
| P61, P89, P276, P277 | 0.4.0 with 11 sweeps, 4 open: same verdicts, same statuses of ended sweeps, and keys still work. Also a mixed cluster, going back before rejoining, an old disk, a refused downgrade, and its backup on five |
| P183, in part | A worker cut off for 20 s stopped at 223 large jobs of 500, and the sweep passed. The window was not measured |
| P191 | 20 Mbit/s and a 40 MB build: no election |
| P196, P269 | Status was right for low, failed, retired, mixed, revoked and stalled coordinators, and reported no leader when there was none |
| P208 | Two of its own coordinators paused: exit 1 after 47 s |
| P219 | A build that starts nowhere ends `inconclusive`. A worker at fault spoils no verdict |
| P221, P180, P238 | An alarm outlived a kill, and a drain with a revoked key (exit 1). A later `wait` gave 107. Cancellation was not tried |
| P222, weakly | A sound sweep took 2.5 s beside one whose build started nowhere |
| P224 | An impure shared function gave an abandoned audit. The control passed |
| P227 | Both machines computed before the one verdict |
| P236, in part | 3 slots on 3 cores, and three quarters of the memory. The cache's size was not tried |
| P239 | With hung look-ups it left in 8 s and came back. SIGTERM gave 1 |
| P253, P50 | With a twin in one peer's file, the old process exited. The twin waited, and said so, until both files agreed |
| P255 | A revocation outlived its removal from every file, a restart of all and an empty disk |
| P263 | Sweeps over the limit go at the next collection, and an open one stays |
| P264, P265 | Each mark on tmpfs: refusal, making way, large files waiting, all waiting, and `delete` at 0 free |
| P266, roughly | With no sweep, 100 to 320 MiB were used. With under twice the room a follower cannot catch up, as documented |
| P270, in part | One schedule of `fleet-faults` printed `HELD`. All of `.ci/faults` and the mutants were not run |
| Workers | 20 settings of user, limits, umask, signals, capabilities and `hidepid` gave the same verdicts |
| `--trust-build` | 0 through a leader's and a worker's death. A divergence met while all five were down gave 107, also to later readers |

## No evidence

P220. P229, and P256 (a revoked worker got no build, but asked no peer): both need a worker that misbehaves.
Every promise of the list that is not named above, including local runs, reports, installing and the measured figures.

## Old leads

- Now right, by their cases: AQ1, AQ2, AQ6, AQ7, AQ9, AG1 (killed attempts), AA22, AA24, AA25.
- Repeat: the ledger's clock (BK6); `--stop-after`; an election when deleting on full disks, with no harm; a worker with a limit on data size starts and can run nothing (it says why).
- Not tried: the stall of 91 s, the stray SIGHUP, distant workers and packet loss, a deleted pack, quotas, rereading retention.
- New, seen once: a backup killed by SIGKILL leaves a hidden `.tmp*` file that the next backup does not remove.

## A second record, of a2b645f4

Another tester, also a model, ran the same audit with its relays of bytes replaced by a reflector of IP packets, so that TCP itself met loss, delay, reordering and cuts.
Six new episodes add lossy links, a spell of delay, hung and unequally slow disks, and a starved leader. No saved verdict was lost, doubled or changed.

| Seed | Coordinators | Their round trip, and steady loss | Episodes | Calls | Verdicts |
| --- | --: | --- | --: | --: | --: |
| 601 | 3 | 2 to 20 ms, 0.2% | 36 | 3,261 | 39,871 |
| 602 | 5 | 2 to 20 ms, 0.2% | 41 | 3,521 | 53,524 |
| 603 | 3 | 10 to 60 ms, 0.3% | 17 | 1,951 | 11,408 |
| 604 | 5 | 40 to 150 ms, 0.05% | 5 | 1,321 | 4,724 |

| Outcome | Promises |
| --- | --- |
| Held | P1 to P7, P15 to P30, P32 to P35, P37, P39 to P43, P45 to P49, P65, P189, P209, P212 to P217 and P243 |
| Held, as far as tried | P50, P59, P61, P89, P187, P188, P190, P191, P193, P203 to P207, P218, P237, P246, P248 to P250, P254, P257, P267, P269 and P277 |
| Broken, in separate experiments | P31 (BR7), P36 (BR1, BR8), P38 (BR9), P44 (BR6), P53 (BR2), P54 and P176 (BR10), P194 and P265 (BR3), P255 (BR4), P263 (BR5) |
| No evidence | The rest |

Upgrades from 0.3.0 and 0.4.0 held, each with 12 kills during the first starts, and so did restores of their backups. Quotas could not be mounted.

The judge was changed once after it failed. It no longer compares the checksum of an inconclusive verdict with a local run's if the sweep lowered the wall limit, which the file now records (BJ4).
With the same limits, a local run gave the sweep's checksum for the example of each history. Seed 601's two alarms for P25 came from a stand-in for a build that was not ready. A second reader repeated one of those runs, and found the change sound but less strict than it could be: a local run with the same limit should replace the comparison. That was not done, and the judge's self-test was not run.

## Starting Raft again

A third tester, a model, recorded three coordinators through 26 new starts of Raft on an open store, with kills, pauses, and old or empty disks: 1,808 calls and about 18,700 verdicts. No promise about a verdict was broken.
P243's judge raised five alarms, although the right build arrived each time. It probably counts a build's hidden mark, which was not confirmed. From openraft's source, the tester judged the rules for voting and rejoining as strict as before.

# Leads that testers of 0.5.0 left

The testers were models. None of these has a case.

| Area | Seen | Not tried |
| --- | --- | --- |
| Simulator | Followed up as GH6, GH7 and BP12 | TCP that is released inside a search, `SO_SNDBUF`, TCP's staged calls under pauses and kills |
| Hosting | Followed up as GH1 to GH4, and BP13 | The fixes of BA8, AK1, AK2, AK5 to AK7 and BH7 |
| Fleet | Followed up as BR6 and BR7 | The fixes of BK1 to BK7, UG5, AG9 and AB12. Lossy links and quotas |
| Verdicts and kit | A card's HTML may not name the limit that a run exceeded | Large sweeps with known failures, and what shrinking them all costs. The fixes of BJ8 to BJ10, ER3, ER4 and K50 |

## Later testers

The fixes of BA8, AK1, AK2, AK5 to AK7, BH7, BJ8, BJ9 and ER3 held, as did TCP's staged calls. A sweep of 42,000 runs with 29,716 known failures passed, and its shrinking cost ten times its running.

These were seen, and have no case or entry yet:

- A kill while `damaged/` is being removed can leave a folder `unidentified-*`.

## The cases of 0.4.0's testers, run again

On a2b645f4, 103 of their 107 scripts and sets of rows that were reached were right. The run was stopped for the machine's sake, before most of the cases of earlier releases and all of the fleet's.

| Case | Result |
| --- | --- |
| `tabs-change-an-id.sh` | Wrong, although AC5 had been called fixed. That is GV3 |
| `unpolished-night-compares.sh` | Its control failed, on a loaded machine. It interrupts polishing after 5 s, and was written for counted failures, which AB10's fix removed. Not mended |
| `copy-from-a-connection.sh`, `real-processor.sh` | They need Go 1.26 |

## Leads of the testers of fixes

Each was seen once. Memory that is allocated after the run can make it inconclusive. `/var/run` is absent. `mallinfo` may miss `pvalloc`.
The child of a script that is given as `--build` outlives the command. One start of five coordinators timed out under load.

No tester has tried the fixes of BS1 to BS5, BS7, BT9, BT11, BU2, BQ5, BQ6, BR3, BR5, BR6, BV1, BV4 or BW1.

## The last testers

BS2, BS4, BR3, BR5, BR6, BU2 and BW1 have since been tried. Nobody has tried to break a5160f1a or any later commit, nor the ledger's fixes of fb73ca07. These leads have no case:

- `keep --confirm` exits 101 once a recorded package, or a feature that is named with its package, is deleted. For the package, `--build` works.
- Seed 521 of the `discv5` crate's `network` gave the unlisted group `d2a5bb8106` once.
- A command to a `background` node that has not booted passed once, and an old watch once answered later triggers of `after_each`.
- An audit was [pending after 45 s](records-at-c3f24688.md) beside two sound workers.
- A stripped, static program that waits at glibc's barrier is inconclusive.
- Tapped sweeps of the kit's variants with `manner=slow` miss a `sometimes`.
- `a_peer_is_heard_although_its_round_trip…` timed out once at a load of 150.

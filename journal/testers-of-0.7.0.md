# What the testers of 0.7.0 found

The testers were models. Each had the brief, the promises and the known bugs, and worked on unchanged programs for about 40 minutes, on a machine with a load of 60 to 200.

## On eee66ba5, before any fix of the listed bugs

| Part | Finds | What held |
| --- | --- | --- |
| The core | OA1 to OA7 | One core and three gave the same files in 23 runs of 60 to 250 nodes. Failures replayed and shrank among up to 500. The reference node passed 2,071 runs under the faults of machines. Fifteen killed attempts gave no pass |
| Clients and connectors | OB1 to OB6 | The reference node passed 304 runs of 50 to 500 nodes. go-ethereum never diverged, even as all of 50 nodes |
| The operator's tools, and the record | OC1 to OC7 | In 35 episodes of faults on three and five coordinators, none of 83,950 verdicts was lost, doubled or changed. Upgrades and backups under I/O errors lost nothing |

The record was judged by the outside audit's own judge, without its self-test and its builds with threads. P39 and P622 each ran out of time once, and load could not be ruled out (DA10).
A real kill for lack of memory was not tried, since the tester had no control group of its own.

### Leads that nobody has followed

- One killed attempt ends a whole `branch` command with 106. `--drop` at one copy removes every copy of that send.
- A strategy's four fault points count towards the 16 that a run may have.
- A correct spin lock whose holder is on a slow processor counts as busy time.
- The small kit passes a node whose every lookup leaves a task or an endless retry.
- With the tap alone, a record's number that falls across a restart is filed as "within one boot". `Onlooker` passes over a record whose number is 0, or falls within a boot.
- go-ethereum fails `request-ends-once` because it queues its requests to a dead peer. The example's `request_deadline` is too short for that.
- A bad page of data, or a bad sector under `seedbed run`, may give a `fail` verdict.
- An alarm that waits behind verdicts on a full disk is not reported, so `cancel` may give 106 in place of 100.
- `cluster backup` says nothing when it begins again.

## On the fixes

Each of these read a group of fixes, tried to break it for about 25 minutes, and was the second reader of its changed tests.

| Fixes | Finds | What held | Changed tests |
| --- | --- | --- | --- |
| Twin runs, clocks, loops and compressed files (16920a63) | OD1 to OD7, all in twin runs | A scenario's clocks. No sweep of an endless loop was green. 400 files had the same bytes with one job and four | Counting an equal run as having compared every kind was not justified (OD1). The test of coins was looser. The rest were as strict, or justified |
| The ledger (a6f0239b) | OE1 to OE6 | The scripts of DN1 to DN3, DA1, DA2 and NG11, though DA1's now ends before the old process wakes. Upgrading and restoring 0.6.0's data. Three random runs of faults | The operation `retire` and the model's shortcuts were weaker, and a test of a predecessor's clock was narrowed. The rest were as strict, or justified by the end of retirement |
| Known and fixed (5488973a) | OF1 and OF2 | DM7, DF1, DM3, DB4, and DA3 across a restart. Listing the printed ids made the same runs green. It did not run DM1, DM2, DM4, DF3 or DB5 | It also read those of the simulator, the kits and the formats. DH3's excuse has no case that must still fail, and a test's listener ignores more errors than it need. The rest were as strict, or justified |

No tester has tried the fixes of the kits, those of twin runs on a fleet, of DB6 and DO15, or any fix of a find on this page. Nobody has read the tests that those changed, but for the kits' first ones.

### Their leads

- Under `preempt`, a short run of an endless loop can pass, since it is stalled nearly throughout.
- Twin runs do not see a datagram's time to live, and the log's hash lacks its source's IP address. An added timer changes the draws without changing their number, so DB1 may be wider than it says.
- A forgotten, higher rank from another place makes a sound successor exit. So may a process that is killed before it has stored a rank that it has published.
- `copies::lacks` waits without a limit for a peer's position, and reads wait for it.
- `accept_loss`, if it is left in a file, turns the rule of places off in silence.

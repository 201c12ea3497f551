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

# What 0.7.0 leaves

[The known issues](../README.md#known-issues) have every open bug, and [the testers' page](testers-of-0.7.0.md) has their leads. This page has the rest.

## The worst, with a fix left to try

| Bug | What to try |
| --- | --- |
| OE1 and OE2, which are what is left of DN2, and the stall OE3 | All three come from telling disks apart by their *place*. Give each disk a random id, put that in the model, and leave a disk behind only for a rank that has rejoined |
| OE6 and K40 | Deleting retirement cost the promise that three coordinators serve through a restart beside a dead one. A process that has kept its memory may not need to rejoin |
| AA26 | Two copies that each have a sweep which the other lacks only log an error |
| OF1, OF2, OB1, OB3, DA7 | Each entry has its fix |

## Gaps that fixers saw by reading, and that have no case

- A new leader still waits 65 s for a missing machine that is then evicted (DI1).
- A copy's wrong shared result is lost if that copy was already cancelled, and reasons are still classified by their text (DB6).
- A worker that is killed while it locates a difference in its twin's hash loses that alarm (DI3).
- `run --suite --against` sets a table's memory aside once, and not twice. A differing twin keeps up to three cores busy in one slot.
- A suite with no package, and a tolerance without `--against`, are notes and not objections. A wide id still covers a follower that ran out of budget.
- A blocking `sendmmsg` on a TCP or Unix socket waits only for its first message.

## Costs that the fixes brought, and that have not been measured

- [More repeats](repeats-by-events.md) for nodes whose events are dear, which may slow a catch.
- Up to 200 more replays to [decide what a failure needs](deciding-what-a-failure-needs.md).
- An equal twin run costs about three times its run, where the goal is twice, since the new build is executed again.
- One more write for each twin on a fleet, and one more alarm for each run with one failure.
- A tapped run has more events, and a user's first compilation has zstd.

## Checks that were not made

- **`.ci/slow` has not run** (DA21). It now makes the release that it needs, and K57's case has a seed that fails. Neither change has been tried.
- Most slow cases of open bugs have not run through `expect`, or since the fixes beside them. Their authors saw each fail, on 0.6.0 or on eee66ba5.
- No night has run: not the crate's, the repaired crate's, a red one or the reference node's. Nor have the planted regressions, so a lost catch could be unseen.
- No count was made of what each of the kit's excuses excuses in a night.
- The crate's kept regression was confirmed again on our word, after 335 runs, for the builds of `cargo test` and of the command (DA26). Its recipe was then removed, so that `cargo test` need not compile a second build. So it goes stale whenever a dependency changes.
- `docs/performance.md` has the figures of 0.6.0's last hours, and those of twin runs are of the former comparison (DA18).
- `branch-7.seedbed` was written just before format 7, and given its header and compression afterwards. The other additions to that format have no sample yet.
- One comparison with Linux skips a send to a socket's own link-local address by the scope of `lo`, on which two kernels differ.

## Tests that failed before they passed

| Test | Cause |
| --- | --- |
| The fault test's seed 20, once, beside compilers | [OG1](bugs/OG1-a-run-waits-on-a-slow-worker.md), which is open |
| `each_test_named_beside_a_promise_exists` | A page named a test of the former comparison |
| The crate's `kept_regressions_of_network` | Its build's dependencies had changed, so it was stale |
| The fleet's test of an interrupted twin, under load | Its author changed its workload. No second reader has checked that |

## The commit of each new format

| Format | Commit |
| --- | --- |
| Files, 7. A build's protocol, 5. The simulator's rules, 5 | eee66ba5, and bbaf14c3 for compression |
| Coordinator data and backups, 7. The fleet's protocols, 8 | a6f0239b |

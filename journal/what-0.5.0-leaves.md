# What 0.5.0 leaves

## Bugs that we tried and failed to fix

- **Limits.** Each entry has the attempt that failed, or an argument that no fix exists. Not all of those arguments had a second reader. [AA18](bugs/AA18-stock-checks-miss-claimed.md), [AA23](bugs/AA23-scenario-does-less-than.md), [AA34](bugs/AA34-correct-node-blamed-if.md), [AA39](bugs/AA39-late-page-draws-no.md), [AA41](bugs/AA41-after-upgrade-old-key.md), [AC4](bugs/AC4-value-in-a-panics-id.md), [BP12](bugs/BP12-two-corners-of-addresses.md), [ER1](bugs/ER1-state-between-milliseconds.md), [ER2](bugs/ER2-triggers-after-the-last-round.md), [FF2](bugs/FF2-revocation-out-of-reach.md), [FF3](bugs/FF3-flood-from-the-callers-address.md), [G7](bugs/G7-failure-dies-with-its-worker.md), [GF1](bugs/GF1-state-fits-only-in-place.md), [HT1](bugs/HT1-wait-or-loop-at-an-exit.md), [K2](bugs/K2-hidden-timers-and-tears.md), [K22](bugs/K22-alike-bugs.md), [K23](bugs/K23-rare-signature.md), [K40](bugs/K40-a-live-majority-waits.md), [K41](bugs/K41-every-copy-is-old.md), [K47](bugs/K47-unmet-sometimes.md), [K61](bugs/K61-shrinking-starts-again.md), [T1](bugs/T1-examples-are-no-sample.md), [T4](bugs/T4-regression-untried.md), [TG1](bugs/TG1-search-stops-at-its-horizon.md), [TH1](bugs/TH1-lookup-retries-dead-peers.md), [UE5](bugs/UE5-two-commands-refuse-0.1.0.md), [XA1](bugs/XA1-edit-makes-a-bug-rarer.md), [XA2](bugs/XA2-easier-conditions.md).
- **A fix failed or was undone:** [ES1](bugs/ES1-config-without-debug.md), [UA6](bugs/UA6-part-in-one-branch.md).
- **Narrowed by the last fixes, and not ended:** [AA17](bugs/AA17-executable-deadlocks-leaks-seen.md), [AA38](bugs/AA38-untouched-memory-counts-against.md), [AB15](bugs/AB15-comparison-with-linux-leaves.md), [BU1](bugs/BU1-retired-beside-a-full-follower.md), [GV3](bugs/GV3-tabs-in-generic-code.md).
- **They did not repeat, so no case shows them:** [AB13](bugs/AB13-leader-behind-falls-further.md), [AB2](bugs/AB2-stall-of-distant-coordinators.md), [HF5](bugs/HF5-latest-attempt-is-not-listed.md), [K30](bugs/K30-unexplained-stalls-at-scale.md).

## Bugs that we had no time for

- **Caused by the last fixes.** Those were kept because what they mend is more common, and undoing them could not be tested in time. [EB1](bugs/EB1-lock-of-a-third-thread.md), [EB2](bugs/EB2-loop-ends-after-the-exit.md), [EB3](bugs/EB3-wait-inside-once-or-scope.md), [EB4](bugs/EB4-mutex-where-a-condition-was.md), [EB6](bugs/EB6-request-given-up-in-its-own-turn.md).
- **They need speed work or more machines:** [K18](bugs/K18-storm-misses-a-minute.md), [K64](bugs/K64-not-run-on-1000-machines.md).
- **The rest.** Many are what an earlier fix left, and each entry says what was tried. [AA11](bugs/AA11-check-reads-skipped-field.md), [AA26](bugs/AA26-ledgers-0-2-0.md), [AA32](bugs/AA32-correct-reference-node-was.md), [AA33](bugs/AA33-large-sweep-discv5-crate.md), [AA35](bugs/AA35-correct-threads-wake-each.md), [AA36](bugs/AA36-library-function-taken-for.md), [AA37](bugs/AA37-true-fix-ends-poll.md), [AA4](bugs/AA4-every-exit-executable-one.md), [AA40](bugs/AA40-hash-depend-on-machine.md), [AB19](bugs/AB19-executable-see-real-processor.md), [AB21](bugs/AB21-failure-now-shrunk-only.md), [AB22](bugs/AB22-several-oddities-unexplained-such.md), [AB3](bugs/AB3-eleven-planted-edits-discv5.md), [AB4](bugs/AB4-default-run-was-made.md), [BZ5](bugs/BZ5-idle-leader-loses-large-packets.md), [EA7](bugs/EA7-reset-is-known-by-its-line.md), [EB5](bugs/EB5-memory-after-the-exit.md), [EI1](bugs/EI1-one-group-for-a-macro.md), [FR6](bugs/FR6-zero-pages-count.md), [HH8](bugs/HH8-job-waits-on-a-runtime-that-is-shut-down.md), [HK1](bugs/HK1-address-in-a-prompt.md), [HK2](bugs/HK2-full-socket-is-blamed.md), [K17](bugs/K17-sandbox-gaps.md), [K21](bugs/K21-memory-grows.md), [K36](bugs/K36-too-few-runs.md), [K53](bugs/K53-spin-without-a-call.md), [K57](bugs/K57-long-shrunk-schedules.md), [K63](bugs/K63-missing-tests.md), [LR1](bugs/LR1-aborted-task-beside-a-waiting-job.md), [LR2](bugs/LR2-kept-task-is-never-dropped.md), [TL5](bugs/TL5-ids-are-still-shared.md), [TV4](bugs/TV4-clock-makes-a-search-incomplete.md), [UA8](bugs/UA8-fault-at-a-deadline.md), [WE4](bugs/WE4-polishing-looks-stuck.md).

## Checks that were not made

- No whole night of the reference node ran. 3,600 of its 60,000 runs passed on c3f24688, before the kit's last changes.
- Clients' records were [last checked at c3f24688](records-at-c3f24688.md), and the ledger changed after that. The project's own fault test covers the later code.
- The latest testers still found new bugs, and [the last fixes had no tester](leads-of-0.5.0.md).
- Most cases of earlier releases' testers were not run again, and the tests were not run on two cores.

## The commit of each new format

| Format | Commit |
| --- | --- |
| Files, 5 | 86b416cc |
| Coordinator data and backups, 5, and the fleet's protocols | 2a06447b |
| A build's protocol, 3 | 0bdd354e |
| The simulator's rules, 3 | 4e271047 |

Later commits of 0.5.0 added to these without a new number, so only its last commit defines them.

# K63. Tests that are missing

Status: open

Found by a developer who reread what the project had admitted.

## How it showed

An audit or repeat of a search that passed covers only its first attempt. The model of scenarios has no files, kills, faults of a disk, exits, swaps
or impairments. CI runs none of the official wire vectors.

## Cause

They were never written.

## Fix

In part. The model now has kills, exits by a signal, swapped addresses, a scripted MTU, NAT and skew, and responses that are values or exits. Of 300 seeds it disagrees on 36 with S3's fix undone, on 20 with N4's, and on 16 with N14's.
It found [SL1](SL1-declared-step-taken-twice.md), and on seed 6931 a mistake of its own: it took another datagram's loss for that of a lossy link. Of the first 35,000 seeds, that was the only disagreement, and it agrees now. A later run of all 100,000 found [SL5](SL5-two-seeds-of-the-model.md).

After [TO3](TO3-standing-value-hides-an-event.md) it disagreed on seeds 2023 and 2270, by its own mistake: a window that had failed no longer heard the `lasting` rule of its other alternative. Both seeds are now a test.

The two generated searches that became complete unexplained have been examined: see [the deadlines of a search](../deadlines-in-a-search.md).

Only the first attempt of a search that passed was ever repeated, so a bug that an impure shared function hid in a later one passed. A search now repeats its first 32 attempts, one in 20 after those, and any that used the processor's entropy, in
another process, and without sharing if they are short. That costs about a twentieth more attempts.

An audit and a replay of a search now compare [one digest of all that was executed](../what-an-audit-compares.md).

These are left:

- The model has no files and no faults of a disk.
- The official wire vectors have no licence, so they cannot be in the repository, and CI has none to run.

## Test

`tests/scenario-model`, and `verdicts::a_bug_that_sharing_hides_in_a_later_attempt_is_no_pass` in `crates/seedbed/tests/exhaustive`. `an_audit_compares_every_attempt_of_a_search_and_all_that_follows_a_failure` and `a_replay_of_a_search_that_passed_compares_every_attempt` in `crates/seedbed-cli/tests/commands/sweep.rs`.

The fixes of 0.5.0 added to this. AM1's rule for a dropped table, the race of AQ2, and `--bisect` with a panic of 0.4.0 have no test.

No test covers BI3's cookie, the second half of BJ7, BK3's interrupted move, AK6 in a release build, or the polishing of a counted failure of 0.4.0 into an unlisted one.

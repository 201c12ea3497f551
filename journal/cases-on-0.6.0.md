# The cases of earlier releases, on 0.6.0

Testers of 0.1.0 to 0.4.0 left about 700 cases, each a row of expected results or a script. They were run again on commit 12a9a67c, and [some of the fleet's](#the-fleets-second-pass) on c99a2d4c, so later fixes are not covered.
A model ran them and judged each that was not right. A second one checked only those under "Changed by 0.6.0".

**No regression was found, but over a quarter of the cases gave no answer.** Many of those are the executables' and the third-party stacks'. The changelog lacked half a step, on endless loops.

## How they ran

They ran on a copy that took the changelog's steps for 0.6.0:

- `PartialEq` on 79 types.
- `goal!` for a `sometimes` in a helper, in a macro, or with a constant's name, in `noted`, `still-admitted` and `wrong-answers`.
- `MAY_RETURN` in one adapter each of `hosting`, `outside` and `threads-and-files`.

The machine had a load of 80 to 350 on 24 cores, so these savings were made. The first three make the check weaker.

- A row that expects a failure ran with `--fail-fast`, in most sets. It shows the first failing seeds, and not that no later seed diverges or fails another check.
- A case's own crate was compiled without optimisation, unless it computes on purpose. seedbed's crates were optimised as usual.
- A script was stopped after four minutes, in most sets, where it usually has twenty.
- The sets shared their dependencies' features, a lock file and a profile, so that seedbed was compiled fewer times. Those of `kit` shared one build, whose `plant.py` follows a line that the reference node has wrapped.

## Results

"Not as written" is explained below. "Undecided" means that the case or its set-up missed a limit in real time. That shows neither a fault nor its absence.

| Set | Right | Not as written | Undecided | Not run | Total |
| --- | --- | --- | --- | --- | --- |
| `admitted` | 33 |  |  | 2 | 35 |
| `checks` | 5 |  |  | 13 | 18 |
| `clients` | 5 |  | 2 |  | 7 |
| `core` | 6 |  |  |  | 6 |
| `executables` |  |  | 2 | 12 | 14 |
| `fleet` | 2 |  |  |  | 2 |
| `fleet-leads` | 16 | 2 |  |  | 18 |
| `found-clients` | 3 |  | 1 | 10 | 14 |
| `found-core` | 27 |  |  |  | 27 |
| `found-fleet-leads` | 10 | 2 |  |  | 12 |
| `found-history` | 14 |  |  |  | 14 |
| `found-operator` | 1 | 1 |  | 11 | 13 |
| `found-promises` | 16 | 1 | 1 | 21 | 39 |
| `goes-nowhere` | 8 |  |  |  | 8 |
| `hosting` | 56 |  | 1 | 3 | 60 |
| `isolation` | 12 |  |  |  | 12 |
| `kit` | 6 |  |  | 1 | 7 |
| `ledger` | 15 |  |  | 3 | 18 |
| `network` | 15 |  |  |  | 15 |
| `newcomer` | 2 |  | 2 | 2 | 6 |
| `noted` | 6 |  |  |  | 6 |
| `operator` | 5 |  |  | 7 | 12 |
| `outside` | 19 |  | 1 |  | 20 |
| `records` | 8 |  | 1 |  | 9 |
| `reports` | 16 |  |  |  | 16 |
| `review` | 5 | 3 |  |  | 8 |
| `scenarios` | 53 |  |  |  | 53 |
| `scripts` | 39 |  |  | 2 | 41 |
| `still-admitted` | 24 |  | 2 | 2 | 28 |
| `storage` | 4 |  |  | 4 | 8 |
| `stress` | 8 |  |  | 2 | 10 |
| `threads-and-files` | 10 | 12 |  |  | 22 |
| `verdicts` | 7 |  |  |  | 7 |
| `week` | 6 | 2 | 2 | 3 | 13 |
| `windows` | 4 |  |  |  | 4 |
| `workers` | 18 |  |  | 1 | 19 |
| `wrong-answers` | 8 |  |  |  | 8 |
| All, with the sets below | 492 | 23 | 15 | 179 | 709 |

Not run at all: `adoption` (28), `audit` (1), `fleet-limits` (9), `found-connectors` (41), `linux`, `overlays`, `regressed` (1), `stacks`.

`linux`, `overlays` and `stacks` have no rows or scripts, and are in no total. Nor is `machines`, which is this release's own set.

## Not as written

No case was run to its end on 0.5.0. What is said of that release comes from its source and its journal.

### Changed by 0.6.0

| Case | Gives | Why | With the new expectation |
| --- | --- | --- | --- |
| `review/loop-before-a-known-wait.sh` | Its control exits 106, and wants 100 | It kills an endless loop after 1 s. That is [now inconclusive on purpose](busy-time-and-returns.md#what-it-gives-up). The changelog said only to write `no-runaway`, and now says this too | Right, with 6 seeds in place of 20. The listed wait does not hide the loop |
| `review/undeclared-behind-known.sh` | Does not compile | It names a `sometimes` by a variable, so that the goal is undeclared. The changelog's step declares it | Nothing is left to run |
| `found-promises/compare-has-lower-limits.sh` | Its control fails | It looks for "fails on the old build too". Since f4535253, `compare` says "a failure of this group was found on the old build too" | Right |

A second reader found all three justified: by `real-code.md`, by the changelog's step for goals, and by the diff of f4535253.
The third is as strict, since the words that it forbids are still printed. The first is weaker: it shows that a listed wait hides no inconclusive run, and no longer that it hides no `no-runaway`. The second checks nothing any more.

### Outdated before 0.6.0

| Case | Gives | Why |
| --- | --- | --- |
| 12 rows of `threads-and-files`: `lost_wakeup`, `admitted_twice` and `pool_starves` | `no-escape` | Their `run` starts a thread and returns, and 0.5.0's step is to join it. In a separate copy that joins it, all 12 are right |
| `week/another-group-counts.sh` | `--bisect` blames no commit | Since 0.5.0 it skips a commit with an unlisted bug of the same check and cause ([AC2](bugs/AC2-half-a-fix-passes.md)). That fits the case, but the skips were not read. Its other three parts are right |
| `week/id-of-a-wait-changes.sh` | Its control exits 106 | A known failure ends every run, which has needed `ends_run = true` since 0.4.0. Its first part is right, and the rest did not run |
| `review/unpolished-night-compares.sh` | Its control fails | [So it did before 0.5.0](leads-of-0.5.0.md) |
| `found-operator/delete-during-backup.py` | Its set-up fails | It waits for a file `.tmp*`. In 0.5.0 a backup's is already `.seedbed-backup-*` |

### Right on a second try

The table counts these as right.

- `fleet-leads/AA29-killed-restore-leaves-keys` first raised `FileNotFoundError` in its own listing of a folder that was going away.
- `still-admitted/loop-beside-a-sleeper.sh` first ran out of time, and then took 224 s.
- `still-admitted/damaged-alarm.sh` first ran out of time, with its computation unoptimised.

## Undecided

None gave a wrong verdict on a run. Run them on a quiet machine, since a hang would look the same.

| Set | Scripts |
| --- | --- |
| `clients` | `repeated-seed-ends-wait`, `wide-id-covers-a-lone-failure` |
| `executables` | `copy-from-a-connection`, `crash-after-a-reload` |
| `found-clients` | `artifact-needs-limits` |
| `found-promises` | `default-profile-is-green` |
| `hosting` | `passes-or-cannot-be-written` |
| `newcomer` | `new-group-is-still`, `tabs-change-an-id` |
| `outside` | `program-behind-a-link` |
| `records` | `AG5-large-runs-lose-their-keys-share` |
| `still-admitted` | `rustflags-confirm-a-fix`, `wait-forgets-a-divergence` |
| `week` | `compare-skips-silently`, `filed-under-known` |

## The fleet's second pass

Another model ran the fleet's 20 undecided cases and the sets `fleet`, `found-fleet-leads`, `found-history` and `workers` on c99a2d4c. Up to nine ran at once on six cores, with priority over the machine's other work. Each had its own limits, and ten minutes at most.
Their scenarios were compiled, optimised, as test targets of the canaries. **None hung, and no fault of the fleet was found.** The table above counts these results.

- 18 of the 20 are right, among them the two that guard stored data, `long-name-wedges-workers`, and the three in which a run had no verdict.
- `operator/delete-stops-three-coordinators` is one of those. It first used up its 290 s during its last commands, and then took 178 s beside fewer others.
- `records/AG5-large-runs-lose-their-keys-share` **said "wrong" in its one run.** The key had 7 of 49 verdicts, or 14%, and needed 16%. A copy that counts for 50 s in place of 20, beside fewer cases, gave it 135 of 415, or 33%, as in its control. So starved cores are the likely cause, and it stays undecided.
- The two scripts of `fleet` have no status. Their output was read, and is right.

These are not as written:

| Case | Gives | Why |
| --- | --- | --- |
| `fleet-leads/K17-run-signals-a-neighbour` | Its set-up waits for ever | Its build sends the signal from a constructor, and those now [run inside the seal](../docs/internals/seal.md). K17 is open, and has a case of its own |
| `fleet-leads/AA28-replay-has-no-sandbox` | Right in the first pass, but it shows nothing | Its build creates the file in the same way, so not even a trusted `run` does |
| `found-fleet-leads/idle-builds-use-tries` | Its set-up fails | It wants one idle process for each worker, and a runner has two. A copy that kills both is right |
| `found-fleet-leads/retention-deletes-the-newest` | Its set-up fails | `keep_sweeps` has no effect any more, as the changelog says |

## Could not run

These count as not run.

- Six scripts need a build of 0.1.0 or 0.3.0, which was not compiled: one of `ledger`, four of `operator` and one of `still-admitted`.
- `checks/variants.patch` no longer applies to the reference node, and `admitted/mutants-pass.sh` copies that node without its newer dependencies.
- `found-clients/artifact-needs-sharing-off.sh` needs the canary `callers`, which has moved to another test target. So does `workers/audit-shares.sh`.

No script that calls `cargo test` or `seedbed init` ran, so kept regressions are mostly not covered.

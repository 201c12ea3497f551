# Tests that changed for 0.6.0

A model that wrote none of the changes read them, from 19ca0433 (0.5.0) up to 646d3163. It compiled and ran nothing, so a dropped case's present answer is inferred.

## Fault tests

None became less strict.

| Test | Change |
| --- | --- |
| `every_fault_touches_its_traffic_in_every_place_until_calm` | Not read by anyone else yet. It also allows `narrow_link`. It now knows a damaged copy by its entry, where it took one of another length for other traffic, and it no longer overlooks an MTU's loss of DNS |
| `tests/fleet-faults`, `.ci/faults`, the fleet's `histories`, nextest's configuration | None. `.ci/run` still runs `.ci/faults` |
| `an_audit_ends_beside_another_machine_…` | Stricter: its bound fell from 3,600 s to 150 s, with the same workload |
| `sweep::full_disk` | New since 0.5.0. In cca1d51c three expectations went from status 1 to 100, as `docs/commands.md` now says. Their disks, seeds and counts stayed. Two of the three do not check that the error in writing is reported |
| `ledger::tests::links` | Two tests share a new setup. They break the same links both ways, at the same 3,000 bytes, with the same writes. The test of three no longer has a proxy for the leader's own address |
| `a_sweep_of_a_version_1_build_is_found_in_either_spelling` | Deleted, and no fault test. Such a build can no longer sweep, which `old_builds.rs` tests |

## Changed after that reading

[A third reading](#a-third-reading) has the verdicts on these.

| Test | Change |
| --- | --- |
| `a_sweep_tries_the_kept_regressions_of_its_build` | Stricter, and renamed. A suite of another scenario had to try none, and must now be red ([NM7](bugs/NM7-a-sweep-skips-kept-regressions.md)) |
| `a_goal_is_demanded_of_the_scenarios_that_run_its_function_and_of_no_other` | A caller had to be red for a goal that its callee waives. It is now red only if it lists the goal, or reaches it and finds it false (NM8) |

## No longer tested

The manual does not clearly justify these, or no test states the new answer.

1. **Two correct programs left `busy_holders.rs`:** workers that "share a spin lock", and those that "do jobs" beside two busy holders. Both had to pass. `busy-time-and-returns.md` gives up the first, but the manual does not name spin locks. Neither is tested for any answer, even with `allow_busy_nodes`. `stuck-nodes.md` still says that the test has the spin lock.
2. **Loops that an exit follows are tested on easier cases.** The rule of 20 ms explains this, but 0.5.0 caught loops that may now pass.
   - `neither_a_lock_nor_an_exit_hides_a_loop` drew up to 150 ms, other jobs and stalls. For an exit, a return or a panic it now has a fixed 990 ms, one job and no stalls.
   - `work_at_an_exit.rs` dropped both loops that were held up for 3 s before the end. Of the others, one now needs a bound of 2 ms, and one loops for 15 ms instead of 5. HT1's case is only a short loop.
   - In executables, the loop before an exit runs for 30 steps instead of 5, and the case that ends in `X` is gone.
3. **A job that never ends after `run` has returned.** `endless-job` and `job-spawns-and-stays` had to fail. Their tables now declare the return, and have no such case. Of the deleted `only_a_timer_that_a_job_sets_…`, a job's sending during the shutdown has no successor either.
4. **A panic or an exit after a stopped node's busy wait of 2 s.** Both passed in `a_stopped_loop_may_wait_for_the_disk_and_end_in_any_way`, and were dropped. Correct workers that "toil" before an exit were dropped too.
5. **The tokio livelock canary** is now only seen to be inconclusive. That follows the rule, since its scenario restarts the node. Other tests still see such a loop fail.

## Weaker, and justified by the manual

| Area | Tests now expect | Rule |
| --- | --- | --- |
| Loops | An endless loop that is killed or paused is inconclusive, and no longer fails. Loops in a node with `allow_busy_nodes` pass | `real-code.md`, "Exits, loops and locks" |
| Busy waits | One of over 20 ms before an exit is inconclusive. So the sound job "yields a while" went from 2 s to 9 ms, and a runtime's task from 30 ms to 15 | The same |
| Returns | An undeclared one fails even if what is left does nothing. A declared one drops its tasks. Twenty ways are tested in both forms | The same |
| Executables | Idle waits in stripped Rust, on a program's own futex, on musl's semaphores and some in static C went from a pass to inconclusive. Rust's `a(a`, through a scope, went from a deadlock to inconclusive | `executables.md`, "Deadlocks" |
| `sometimes` | The tests of following names through source are gone, and so is the refusal of an undeclared name. A helper's `after_each` is demanded only once a run reaches it, which is a real loss | `limits.md`, `internals/checks.md` |
| Ids | Nothing of the ids that 0.2.0 gave. A macro's call is a shared site. A site's id covers every panic of its place. A macro named like a standard one is one site | `failures.md`, `internals/verdicts.md`, `limits.md` |
| Values | Tests of comparing by `Debug` gave way to a property test of `PartialEq`. The error names the type, and no longer the variant | `limits.md` |

The kit's tests that were read expect no less. AA34's ignored test has a stricter successor, and `claims.rs` counts 35 demands instead of 25.
But ChainSafe's profile gives up `lookup_recall`, and the `storm` entry of `suites/sigp-discv5.toml` excuses any loss of recall in a storm.

`.ci/run` no longer runs the seeded mutants, the processors' check or the installation from packages. They are in `.ci/slow`, which must pass before a release.

## Not read

- The product's code, and most new tests.
- Most deleted unit tests of `seedbed-macros` and `round_trip.rs`, which were judged by their names.
- `tests/open-bugs` but for HT1, `tests/scenario-model`, `benches`, the report's web tests and `examples/larkspur/variants`.
- Most small edits to other tests of the command, the format, the runner, the kernel, the simulator and the canaries.

## A second reading, from d468cfc3 on

Another model that wrote none of the changes read the deleted and changed tests, and ran those that it restored.

### Two new operations of the fault test

The old schedules are unchanged. Two new operations failed once each, and their author loosened them. Both first forms asked for what is not promised, and both second forms lost something.

| Operation | The first form was wrong | The second lost | Now |
| --- | --- | --- | --- |
| `red-night` | It gave 300 shrinks 60 s on a share of three slots. The promise is a report within a minute of the last verdict | The client began only after the last verdict, so it never chose files while they came | It follows all along, and has 60 s from the last verdict |
| `slow-workers` | It wanted a copy on both slow workers while no slot was idle, and the sweep had its share | The bug itself, which takes two slow workers | The first form is played too, once the load has ended, with 20 s in place of 60 |

The whole schedule then held in its one run, with the command of ed82d3be. The run on two slow workers ended after 5.4 s, and after 7.6 s when that operation was played alone. With the command of d468cfc3 it took 52 s, and failed.
The red night took 350 s on a crowded machine, which was not profiled.

### The ledger

Most deleted tests went with their rules: strangers, turns, comparisons of trust and retirement for five. The pinned seeds give other walks in the new model.
The rewritten tests of old addresses and of a full disk are as strict. But these rules still hold, and lost a test:

| Lost | Now |
| --- | --- |
| That the walks with wrong addresses can fail at all | Restored, with two shortcuts of the new design |
| Three stories of three coordinators, about retirement | Restored, and they hold. But none lost a verdict with the nearest shortcut put back, so they have no control |
| That the model needs its rules against a retired leader, a promotion with unequal ranks, and granting a ballot again | **Not shown any more.** 100 s of walks missed each. The last two rules keep other tests |
| That a real voter with a full disk holds up a retirement, of three | Restored for three, and it passes. It was not seen to fail without the rule |

### Others

| Test | Finding |
| --- | --- |
| The killed sweep | As strict. Any report that is left must be provisional, and `red_night.rs` shows that those are not green |
| `an_early_result_stops_the_other_copies_of_its_audit` | Stricter. It names the running jobs, where it counted them |
| MF5, MF6, AA32 | Stricter. Each has a new case that must fail |
| `demands.rs` | Weaker, by NE3's rule: a small run demands fresh records only if its own tail outlasts a ping's interval |
| The long repeat without sharing | Weaker, as [decided](proving-shared-results.md): a trace that a shared function leaves late in a long run goes unseen |
| The same, for a build of 0.5.0 | **Still promised, and no longer tested,** since no test has such a build. One sweep of 0.5.0's `long_slow_counter` was rightly inconclusive |
| `messages.rs` | Weaker, as [decided](equal-copies.md#eq-is-not-enough): most values whose `Debug` shows an address are refused again. AA36 is called fixed, but that part of it is now a limit |
| An interrupted timed run, in `compare.rs` | It takes the number of pending runs from the report, where it expected 1 |
| Twin runs' `tests.rs`, in the runner and the report | Stricter, as [decided](twin-runs-excuse-nothing.md): a swap, a list's order, a rare difference and an accepted change's opposite were expected to be green, and no longer are. Shuffled builds that lean five to one are green only once their kind is accepted. The command's tests accept the kinds that the report offers too. Generated nights replace the test of votes that cancel. A second reader found them stricter against false greens. The command's helper is a little weaker, since it accepts every undecided kind without naming them |

The second reading left out most new tests, the moves within `tests/open-bugs`, and the new design's proof.

## The ledger's tests that stalled

A second reader, a model, found the first three as strict as before, from their diffs.

| Test | Change |
| --- | --- |
| `an_idle_coordinator_whose_state_is_removed_copies_it_again` | It removes the state that is in use, behind a cut ([SA1](bugs/SA1-a-test-removes-a-state-that-is-not-in-use.md)) |
| `delete_on_a_filled_disk` | It still fills the disk to its last byte, but no longer takes the spare room by mistake ([SA2](bugs/SA2-a-test-takes-the-spare-room.md)) |
| `a_leader_takes_only_what_a_majority_has_room_for` | It first waits until the leader has heard the roomy follower ([SA3](bugs/SA3-a-compaction-changes-the-figure-of-free-room.md)) |
| `nobody_purges_while_a_coordinator_copies_from_another` | It wanted 1,000 verdicts in turn without a purge, which took 42 s on a busy machine, and on a quick one may take less than one request's grace of 3 s. It now wants 4.5 s too. Its 1,000 were cut to 100, which the second reader found weaker, so they are back. Its one failure kept no output, and 29 runs did not repeat it |

The worker's test of reserved cores became three when the leader took that job over. That reader found them as strict, but for a second long attempt on one worker, which only the dispatcher's model now covers.
`every_fault_touches_its_traffic_in_every_place_until_calm` does not hold a narrow link to its end. The unit test of `init`'s profile was rewritten.

Three tests of twin runs changed. `a_turn_that_a_crash_cut_short_is_not_compared` and `keys_nonces_and_ids_are_no_difference` pinned the false greens NM1 and NM5, and under new names want a difference that leans no way. In `a_word_an_item_and_a_number_each_lean_one_way` the tuples became lists, and a tuple has a row of its own, since each place is now a detail (NM4).

`a_number_may_go_both_ways_only_if_the_old_build_was_seen_to_draw_it` now counts values and not runs, and refuses one steady value among 300 that vary. The new `coins_and_short_keys_may_be_drawn_anew` first wanted status 0 for a list of coins, and failed. It now wants 106 for their order alone, since [the remedy is a false green](twin-runs-under-one-schedule.md#which-values-are-drawn).

## A third reading

A model that wrote none of these changes read their diffs at 12a9a67c. It ran none of them.

| Test | Verdict |
| --- | --- |
| `a_sweep_tries_the_kept_regressions_of_its_build` | Stricter. One green became a red, every other assertion stayed, and another checkout and a foreign scenario are new |
| `a_goal_is_demanded_of_the_scenarios_that_run_its_function_and_of_no_other` | Weaker in one case, as `internals/checks.md` now says: a waived goal that no run reaches. Both rows have a successor that must be red, the search too, and a new test has a caller that goes past the waiver |
| `a_turn_that_a_crash_cut_short_leans_no_way` | Stricter. It names the difference, where it wanted none |
| `keys_and_nonces_are_details_and_the_ids_of_requests_no_difference` | Stricter against false greens. Each key must be a detail that leans no way and parts no node, and the count of what was compared stayed |
| `a_word_an_item_and_a_number_each_lean_one_way` | As strict in each row, which names its one difference. But no row changes two places of a tuple at once any more, as `Span(2, 1)` did, or a key together with a number |
| `storms_go_without_cores_rather_than_end_the_night_late` | **Weaker than its first form,** which was never committed. The model gives 38 storms their cores, [where about 60 might have them](cores-for-long-runs.md). So the floor of 40 failed for a real shortfall, and the floor of 30 lets eight more go unseen. The night's bound is unchanged, and no older test was replaced. The floor should be 38 |
| `the_test_profile_gets_what_the_manifest_does_not_choose` | **Weaker.** It now looks only at `package."*"`. No test asserts that `init` writes `opt-level = 1` under `[profile.test]`, or leaves it out where `[profile.dev]` has a level, and the inline `dev` case is gone. It should compare that key too |
| `a_run_is_the_same_when_every_call_travels_as_bytes` | Stricter. It still demands that every variant crosses, and a suspend and a resume were added so that the new one does. The sleep takes no time |

## TCP on a narrow link

`tcp_fills_a_link_whose_queue_is_shorter_than_its_window` was written for NN7, and first asked for 10 MB within 14 s in six cases. After the fix one still failed: uneven latencies and a queue of 32,000 bytes. [Linux takes over 20 s there](narrow-links.md#tcp-in-frames), so that queue now has 20 s, which the old code also misses. Six cases with even latencies were added, at 14 s. `tcp_gets_through_a_link_without_a_queue_or_behind_a_nat` passed before the fix too: it guards against the new rule of admission.

## The small kit's

| Test | Change |
| --- | --- |
| `each_defect_fails_its_rule` | An invented member must fail `answer-true`, with the same cause as it failed `dead-node-dropped` (NP5) |
| `network_of_weak_machines` | Its node is repaired and it has 64 seeds, not 32. The promises and faults are the same. Every test of the gossip node and the mesh uses the repaired ones (SN1) |
| `a_program_lists_its_live_members` | It waives the new demand for `settles`, to which its shape never gave an occasion (NP5) |

The third reader found both as strict. The first still names its check and its cause, and the second waives only a demand that it never had.

## The debugger's

`.ci/debugger` no longer requires `Reproduced: …` to begin a line. gdb and the command share a stream, and `[Inferior Reproduced: …` was seen. The words and the hash are checked as before. The third reader found it as strict.

## A slow plain node's

`its_inputs_wait_their_turn_and_its_socket_overflows` demanded that a timer wait behind all 257 datagrams, which was NU1. It now demands, as exactly, that it wait for one.

## A fourth reading

A model that wrote none of these changes read them at 95d9cbb8. It ran none of them.

| Test | Verdict |
| --- | --- |
| `.ci/debugger` | As strict. No other line of `debug` has those words, and the check that an abandoned replay reproduces nothing never had the anchor |
| `tcp_fills_a_link_whose_queue_is_shorter_than_its_window` | Justified by Linux's figures, and the manual promises no share. But it is **weaker than need be.** Only the uplink missed 14 s, at about 15.4 s. The downlink takes about 13 s, and got 20 s too. They should have 16 s and 14 s. The old code, at 32 s, fails either way |
| `each_defect_fails_its_rule` | As strict. It names one check and the same cause |
| `network_of_weak_machines` | Stricter. The node's bug was real, since `faults.md` says that a sleeper's `Instant` stands still. Seed 56, which failed, is still played, and the nodes' defects must still fail |
| `a_program_lists_its_live_members` | As strict. Its shape has no `long`, so `settles` never judged it |
| `a_number_may_go_both_ways_only_if_the_old_build_was_seen_to_draw_it` | Stricter. Half of the runs could be steady, and now one may be only beside values that varied late. Both sides of that rule have a case |
| `coins_and_short_keys_may_be_drawn_anew` | **Weaker than its first form:** a correct edit has no answer. `changes.md` allows that, since a drawn order "seldom" needs an entry, but `limits.md` does not name the case. The status and the kind are exact |
| `its_inputs_wait_their_turn_and_its_socket_overflows` | As strict, and `internals/simulator.md` has the new rule |
| The two tests that the third reading found weaker | The storms' floor is 38, and `init`'s `opt-level` has a test again |

The limits of `tcp_fills_a_link_whose_queue_is_shorter_than_its_window` have not been tightened. [The checks that were not made](what-0.6.0-leaves.md#checks-that-were-not-made) are listed elsewhere.

## The rarest defect's

`the_default_runs_race_a_fetch_with_a_newer_record` demanded a catch among seeds 0 to 99, and failed after the fix of [SX1](bugs/SX1-handshakes-feed-each-other.md) changed many runs.
The defect is caught as often as before: in 66 of 1,500 runs, against 65. But the first is now seed 132, and at that rate one change in a hundred leaves the first 100 seeds empty. So the test judged luck, and would have passed a rate of 1% more often than not.

It now has 600 seeds, and still replays and shrinks the failure. A new test beside it demands 15 catches in those 600, which a rate of 1% gives about once in 760 tries. A second reader found the pair stricter as to the rate, though it no longer pins the first 100 seeds.

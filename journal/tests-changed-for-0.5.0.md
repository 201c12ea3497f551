# Tests that the fixes of 0.5.0 changed

A model that wrote none of these changes read them, and did not run them, from commit d4388d52 up to 2d681c09.

| Test | Bug | Change | As strict? |
| --- | --- | --- | --- |
| `they_agree_on_rare_seeds_of_the_whole_generator` | AA2 | The generator's new kind of property changes two in seven of its draws of one | **Not shown.** The six pinned seeds may have lost their rare cases |
| The open case `panics-in-a-macro.sh` | JI3 | Deleted. A unit test demands an unknown site in place of two ids | **No.** The case was right, and would still fail. No list excuses those panics now |
| `a_short_scenario_fails_a_loop_of_calls…` | AA5 | All three cases allow busy nodes | **No.** Only the poller needs that. The loop of 2 s now passes even if it is never seen to end |
| `a_bug_that_needs_another_fault…`, `a_bug_that_needs_nothing…` | AC1, AC2 | `--bisect` skips a commit that it called good | As exact, but a weaker promise, which AC2 records. The old rule passed half a fix |
| `a_statement_in_an_arm_has_a_digest…` | JI1 | No longer demands that an id outlives renaming the arm's variable | **No.** The promise was given up, and nothing asserts the new rule |
| `a_bug_that_most_searches_find…` | AB5 | A bound of 1 in 1,000 at 80 rates became a demand for 15 passes | **In part.** The bound was right, and another test checks it at only four rates |
| `…needs_fifteen_to_confirm_its_fix` | AB5 | 15 searches in place of 3 | Stricter |
| `the_examples_of_a_group_are_a_sample…` | T1 | Over 20 examples in place of 20 | For the sample, yes. The count is no longer exact |
| The model of scenarios | AA2, AA7, AS1, K22 | It follows the manual's new rules, and allows a failure for each side of an `or` | Yes, but it leaves the number of those failures to the real log, as for other repeats |
| Three other tests of `busy_loops` | AA5, JI2 | Nodes that never idle are declared busy | Yes. An undeclared poller must no longer pass |
| `a_trigger_that_the_run_did_not_last_to_judge…` | AA7 | Replaced by two tests | Yes. It expected the wrong pass |
| `returns` | TD1 | Two tests of the hand-over went with it, and the adapter joins | Yes. A node that does not join must fail |
| `polish/tests.rs` | JK1 | Five tests went with early polishing | Yes. Tests of the commands demand 107 for a divergence |
| `only_a_disk_that_stays_slow…` | BC2 | The allowance begins sooner, and has ended after 16 quick syncs in place of one | Yes. It expected the bug |
| `only_a_key_of_this_cluster_can_be_revoked` | AA27 | A coordinator's key is no longer refused | Yes. A new test revokes one |
| `a_writer_blocks_while_both_buffers_are_full` | AD2 | 50 ms in place of 10 | Yes. The time is exact, and the old one had no slow start |
| `a_group_that_one_night_missed_by_luck…` | AM4 | 106 in place of 100 | Yes. It blamed a build without a trial |
| Two tests of the ids of 0.3.0 | AA9 | Such an id excuses nothing | Stricter |
| `a_partial_reply_holds…`, `a_late_handshake_must_be_refused`, two counts in `claims.rs` | TH4, AN3, AN4 | More is demanded, and less counts as exercise | Stricter |
| The tests of the profile and of `rerun` | AB8, AF4 | Overflow checks stay on, and `--include-ignored` is demanded | Yes. Both expected the bug |
| `known::sometimes` | K47 | The unseen name is in an array, since constants are now read | Yes |
| Pinned ids, a window's cause and the format's version | AE4, JI4, K22 | New values | Yes. No sample of format 5 is kept yet |
| The open cases `wrapped-statement.sh` and `locked-pages.sh` | JI4, JL3 | Now ordinary tests | Yes, though JI4's no longer meets the compiler's own columns |
| `.ci/faults` | AB1, AB11 | Three more schedules. They run side by side from 2.5 cores each, where it was 4 | Yes. The old ones keep their seeds, limits and workloads |
| `.ci/run`, `.ci/optimised` | AB18, BA12 | A failure of npm, or a missing feature, is red | Stricter |
| The mutant `no-create-if-absent`, the seeded histories and other fixtures | | They follow changed code | Yes. No assertion changed |

No suite, list of known failures or kept regression changed.

## Afterwards

The authors were asked to mend each row that is not as strict. The case of JI3 is back under EI1, and the bounds of `rate.rs`, the assertion on arms and the exact count are restored.
In `a_short_scenario_fails_a_loop_of_calls…`, only the poller is allowed to be busy.

These came later, and were read by a developer who had not written them:

| Test or case | Bug | Change | As strict? |
| --- | --- | --- | --- |
| `a_slow_follower_does_not_keep_the_leader_from_purging_its_log` | AI6 | Writes past the 64 MiB that a log keeps for a snapshot | Yes. The first form denied that allowance, and failed under load |
| The kept regression of `sigp-discv5` | AC2 | Has a list of three of the suite's known groups | Yes. Those were accepted without a list before |
| The tester's case of BA9 | BA9 | Calls `node_at_tcp`, as the upgrade step says | Yes |
| The outside recorder's judge | AI4 | Matches the refusal's new words | Yes. It still demands 106 of `fetch` for unstarted runs, which is AM6 |

These have had no second reader. The comparison with Linux uses `rto_min 15s` in place of 60 s, waits after a `SynAck`, and settles after `listen` (AD6, AJ11). The model of scenarios forgets a NAT's mappings at a move (AA13). One expectation changed in each of `going_on` (AA10) and `kept_promises` (AA23), and any that came with AB6 and BD1 to BD10. The scenario `long` now fixes its node, where it raised its check's bound (XA2). `every_interface_agrees_on_every_pair_of_objections` expects 106 for a `sometimes` that ran out of time (AM5).

## Tests that were not seen to fail

For these, the evidence is the tester's case, which failed before the fix.

- The new tests of ids and of confirming a fix: AE1, AC1 to AC3, AA3, AA9, AE4, AL3, XA2 and the others of that kind.
- Those of reports and commands: AE5, K22, AF3, AF4, AF6, AF7, AF10, AM2, AM5, AM6, AP2, AP3, BB8 and BB9. AP2 and AP3 have no case.
- Those of AA30, AI8, BC1, BC3, BC4, BC5, AQ8, AH7, BA12 and BH1.
- Those of AE8, AA6, K47, AS4, BH5, BH8, BA2, BA6, BA9 to BA11, AA14, AJ13, BG3 and BG4.

## After a2cb95d7

A model that wrote none of these changes read them, and ran none. What it found less strict is not yet mended, and belongs to AB17. BE4's fix has since been undone.

| Test | Change and why | As strict? |
| --- | --- | --- |
| `a_counted_example_that_is_polished_into_an_unlisted_failure_is_red`, and its twin for `cargo test` | The run's own shrinking now finds the unlisted failure (AB10) | They were not, since they no longer reached polishing. New tests of `run` and `cargo test` do, with a follower that only polishing frees. A run now does that polishing itself, so the client's is reached only by a verdict of 0.4.0, which a third test gives it |
| `no_way_of_following_a_sweep_passes…` | The red sweep gives 100 without polishing, where it gave 106 (AB10) | It was not. It now has that follower too, and demands an `error` for 106 and a `failure` for 100 |
| `the_cluster_remembers_a_divergence…`, `a_night_that_is_interrupted_while_polishing…` | A longer scenario, so that only polishing meets the leak or the hang | Yes. The seeds, signals and assertions are the same |
| The other tests of counted failures, and `the_first_counted_failures_are_polished…` | Every failure must be shrunk, as without a list (AB10) | Yes, stricter |
| `the_seed_chooses_a_few_known_failures_to_be_shrunk` | Deleted with the sampling | Yes. A new test demands all of 20 |
| `a_group_is_folded_while…` | Folding needs runs without the first failure (AB20), and the words changed (AP4) | Yes. It adds a case that must not fold |
| The stock scenario | Three seeds in 16 give batches to nodes with sockets (K50) | It was not: a pause there excused what a stall does. Now only the instant of a batch is excused, with a test just outside it |
| `a_pause_gives_a_node_a_batch` | K50's case became a test | Yes. Its second row, with `preempt`, was gone, and is now `so_does_a_stall_in_any_shape` |
| The profiles of the `discv5` crate and of ChainSafe's node | They declare `drops_session_on_challenging` (ER3) | Yes. Every node had that excuse. A table now tests each of its bounds |
| `a_part_may_arrive_before_a_stalled_peers_tap…` | It asks FINDNODE, since NODES cannot answer a ping | Yes. The assertions are the same |
| The `discv5` crate's known list | Four ids are removed (AA19) | Yes, stricter |
| The suite for pull requests | 2,000 seeds, where it had 500 | Yes. It keeps the old seeds |
| Two tests of calls long after a pause | They demanded TV1's late or missing `EINTR`. One test demands it within 1 ms | Yes, stricter |
| `a_job_of_the_pool_outlives_run…` | It demanded ER7's wrong pass | Yes. All three ways must fail, and a job with no task must pass |
| `of_a_very_long_pass…` | It demanded that a late impure call pass | Yes, stricter. That call must be caught |
| Three tests of shared decoding | Deleted with its hooks (AK2) | Yes. A new test demands that each node owns its record |
| `nodes_get_the_results_of_a_process_without_hooks` | It prints one more point, and replaces AK6's case | No, as that case's replacement. In the release profile it passes without the fix. `a_printed_point_is_the_same_without_sharing` in `examples/stacks` has since been added, with debug assertions, and fails without it |
| The cases of AH3 and AL13 | Deleted with their fixes | No. AL13's replacement took no snapshot, which `a_snapshot_does_not_make_untouched_memory_count` now does. AH3's polished no sweep without a submitter, which `a_sweep_without_a_submitter_is_polished_for_any_key` now does |
| The cases of other fixed bugs | Deleted with their fixes | Each entry names a test in their place. Most were not compared line by line |
| Tests of names, and `each_node_has_a_machine_of_its_own` | IPv4 first was the bug (BI10) | Yes. The order is still exact |
| The model of scenarios | It has a turn at a resumption (TV1), and waits for a monitor's late alarms (ER2) | Yes. Only its predictions changed |
| The tests of stuck nodes and deadlocks | More programs, and one more way to stop | Yes. The old ones remain |
| `a_link_to_nothing_is_left_out…` | A link to `.` is now kept, so the circle is a link to itself (AL6) | Yes. The error is the same, though nothing asserts that the first is kept |
| `each_escape_is_named`, `random_changes_to_a_mapped_file`, and the tests of JL3 and JL4 | An exit names its function, half the stores change no byte, and two tests are no longer ignored | Yes, stricter |
| `a_coordinator_whose_key_is_revoked…` | A fresh endpoint asks for the phase, since the old one learns of the revocation (ER9). The unedited file lies elsewhere (BK4) | Yes. It adds two assertions |
| `a_backup_taken_under_load…` | A restored sweep must have no submitter (AH3) | Yes. The rest is compared exactly, under the same load |
| `a_burst_of_quick_sweeps…`, and the dispatcher's model | Stops are stored, and counted there (AG9) | Yes. The counts, times and seeds are the same |
| The case of FF3 | Its flood holds 10,000 connections in place of 500, and opens them more slowly | Yes in what it demands, but its workload changed |
| The case of K17 | It also denies namespaces, which is what remains | Yes. A new test has the old form, where namespaces are allowed |

## After a2b645f4

A model that wrote none of these changes read them, up to a2d3a001, and ran none. What it found less strict is not yet mended, and belongs to AB17.

| Test | Change and why | As strict? |
| --- | --- | --- |
| `a_tapped_node_may_show_its_acceptance_late` | A challenge after a handshake fails the node at the next handshake or the deadline, not at once. A correct node that sends late was blamed (GK1) | No, but the old demand was wrong. A new test has both ways to fail |
| `a_list_of_known_failures_changes_no_shrunk_schedule` | A follower that only a wide id covers is polished at once (AB10) | No. A list may now change that follower's schedule, which must equal the briefly polished one. The rest is exact |
| The case of UG5 | Deleted with its fix | No. It demanded service with a round trip of 2.5 s. The tests demand it at 0.7 s, and at 2.2 s only that a coordinator rejoins, over one slow link |
| The case of RD4 | Deleted, since no record is shared any more (AK2) | No. `a_decoded_record_is_the_nodes_own` has no crash, and measures no memory |
| The cases of FF4 and BE4 | Deleted with their fixes | Yes in what they demand, but their workloads changed. A spoilt byte stands for the failed read, and the small disk has 100 MiB in place of 700 |
| The cases of AA17, AB4, AB15, AB19, AB22, AC4 and FS1 | What they showed is fixed, and each now shows what is left | Each entry names a test for the fixed part. AB4's has the same defect and 100 seeds. Most were not compared line by line |
| The cases of AA12 and WE4 | One has a prepared table and the other a known group, which is what remains | Yes. New tests have the old forms |
| The cases of other fixed bugs | Deleted with their fixes | Each entry names a test in their place. Most were not compared line by line |
| `what_fjall_cuts_from_a_sound_journal_is_put_back` | Deleted with its mechanism (FF4) | Yes, stricter. Its replacement also has a death and a sealed journal |
| `a_group_is_folded_while…` | It demanded the fold that is BN5 | Yes. Two groups must lead, and only a follower may fold |
| `a_pool_is_run_on_only_until…` | It demanded that a real deadlock be missed (BL5) | Yes, stricter. That deadlock must be found, though it no longer shows that the watch is short |
| `a_red_test_prints_commands…` | It executes the printed line, in place of matching `cargo test` (BN2) | Yes. Another test still matches cargo's line |
| Tests of recipes | Another build now also differs in what it saw, and `--package` confirms no file without a recipe (BN1, BN3) | Yes, stricter. One status of 0 became 106 |
| `no_way_of_following_a_sweep_passes…` | One more row, and an `error` for 106 and a `failure` for 100 | Yes, stricter |
| Three tests of pruning, the fault test `shared-chunks`, and `a_build_that_another_key_submitted…` | They count or skip a build's mark, and a refusal has other words (EV1) | Yes. The counts are exact, and the builds' bytes are compared |
| The other fault tests | Helpers moved, and a schedule is added | Yes. No limit, timing, workload or seed changed |
| The scenarios `serves` and `one_job` | They declare `sometimes_if_reached` for an `after_each` that a parameter switches (BP8) | Yes. It keeps the demand that they had |
| Seven tests of repeats and audits | Their counter lies in a prepared table, since a rehearsal now catches a plain static first (AA12) | Yes. The assertions are the same |
| The stock scenario | Hostile seeds also have a NAT (BQ3) | Yes. It adds a fault, so those seeds run differently |
| The comparison with Linux | It draws `EPOLLET` for UDP (AB15), tames IPv6's local routes (FS2), and wants distinct pairs of ports | Yes, stricter. The number of seeds is the same |
| The model of scenarios | A waiting signal comes before the rest of a turn (BP6) | Yes. Only its predictions changed |
| The dispatcher's model | A worker that joins again tells the ages of its jobs (FR5) | Yes. The assertions are the same |
| `a_nodes_last_words_are_not_routine` | It demands the last 16 lines, not one (FR7) | Yes, stricter |
| Tests of excuses, of `compare`, of actions at an event, and the variants | More disturbances and rows | Yes. The old ones remain |
| `scoped_under_lock`, `slow_boot`, and `a_link_is_kept_if…` | A number keeps two closures apart, a node gets two more lines, and a folder is renamed | Yes. The assertions are the same |

## Replacements that were made as strict

Another model ran these.

| Test | What it lacked | Now |
| --- | --- | --- |
| `a_tapped_node_may_show_its_acceptance_late` | The old story, with no second handshake | That story must fail at the deadline. Failing it at once would blame a correct node (GK1) |
| `a_list_of_known_failures_changes_no_shrunk_schedule` | Any list could change a follower's schedule | Only a wide id can, and it must, just if brief polishing frees that follower |
| The case of UG5 | A round trip of 2.5 s between all three | `coordinators_serve_with_a_round_trip_of_two_and_a_half_seconds`. Like the case, it is too slow for CI |
| The case of RD4 | A crash, and a limit on memory | `a_crash_frees_the_records_that_its_node_held` |
| The case of BT2 | Its job waited on a channel, where the tester's slept | The change was sound. After the first fix the tester's form exited 0, and the changed one 1, with the same control and demand |

## The last changes

Another model read these, and ran none. It found the rest outdated or wrong before and adequate now, but did not read the deleted tests of rehearsals.

- The fault test `an_attempt_whose_worker_vanished_with_the_leader_is_listed` had been given 20 writes in place of one after it failed under load. That only widened its margin, so it is restored, and its failure is [HF5](bugs/HF5-latest-attempt-is-not-listed.md).
- The new test of a skew judged a later reading than the one that its row chose. It now judges the chosen one.
- Two are still weaker. `.ci/install-test` does not check that tuning keeps hooks from being inlined, and the moved test of an impure function does not check the command's status and advice.

Each of the following has its commit, its test and its author's reason.

- fb73ca07, a_restore_removes_what_a_killed_one_has_left_but_not_what_one_is_using, its folders now have names with the checksum of BZ1's fix; the assertion is the same.
- 4a437f61, canaries `sharing::*`, the tests of rehearsals are deleted with them; those of hooks, repeats and audits now use `hook!` with `remember` in place of `share!`.
- 4a437f61, `outside::a_shared_function_leaves_no_trace…`, sim's `sharing::*`, larkspur's `a_signature_with_any_input_changed…`, executables' `a_constructors_thread_stops_only_the_sharing…`, they tested the memo or rehearsals, which are gone; sim's now demands that each node computes.
- 4a437f61, `a_shared_function_that_is_not_pure_does_not_hide_behind_a_failure` moved from the command's tests to seedbed's `exhaustive`, and it and two there use a hook in place of `cx.shared`; larkspur's `the_log_is_the_same_without_sharing` moved into `scenarios`, where there are hooks.
- 4a437f61, `.ci/install-test` no longer shares a function in its tuned build (so keeping hooks from being inlined is untested in CI); `tests/blocks` uses a hook; the host's test of the seal's own pages is deleted with their alignment.
- 4a437f61, `upgrades::a_files_time_changes_only_when_it_is_replaced` lets a second pass between writes, since it compares whole seconds (BX1).
- 4a437f61, the case of GV3 strips the line tables, which is what is left; the cases of AA12, BV6, BT2, BT8 and BS6 are removed, so their rows must leave the table.
- ed10232c, a_schedule_does_not_shrink_into_a_defect_that_needs_less, three seeds in place of one, and none in which the easier defect alone gives the same log (AB17).
- ed10232c, a_list_of_known_failures_changes_no_shrunk_schedule, stricter: only a wide id may change a follower, and just if polishing frees it.
- ed10232c, no_shrunk_schedule_fails_on_the_fix, stricter: one fix must be measured and confirmed (AB17).
- ed10232c, a_lock_that_changes_hands_in_any_order_is_traced_to_its_idle_holder, its 800 runs are restored (AB17).
- ed10232c, the case of XA2, it showed the fixed part and exited 0; it now shows what is left and exits 1 (AB16).
- 80cd17a7, the hoarding nodes of the command's tests (planted.rs, several_failures.rs), they ask for 8 GiB in place of 1 TiB, since a refused allocation is now a failure and these test the memory limit; no assertion changed (BX12).
- 846588e8, canaries rest_of_turn::an_action_is_refused_if_the_call_that_it_should_change_has_been_answered, its node is now a plain Node with the same rows and three more, since a node with threads halts and meets the action (halts::the_rest_of_a_turn_meets_what_the_scenario_has_done asserts that).
- 846588e8, executables faults::a_skew_comes_too_late_only_for_a_reading_of_the_calendar, renamed; it now asserts that the program sees the skew, in place of a refusal.
- 846588e8, scenario-model (model/turns.rs), a tokio puppet that is paused in its turn reads the time of the resumption, as order.md now says.
- 846588e8, canaries threads::threads (scenario), it gives no command to a node whose main has returned, which now fails checks-complete.
- a5160f1a, tests/open-bugs/programs/crossed-locks-of-go.sh, its program is now stripped, since the one with symbols no longer passes.
- BY3, two tests of `recipes` now name the profile `test`, since the commands' profile no longer counts as that.

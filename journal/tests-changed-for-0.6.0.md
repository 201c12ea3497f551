# Tests that changed for 0.6.0

A model that wrote none of the changes read them, from 19ca0433 (0.5.0) up to 646d3163. It compiled and ran nothing, so a dropped case's present answer is inferred.

## Fault tests

None became less strict.

| Test | Change |
| --- | --- |
| `tests/fleet-faults`, `.ci/faults`, the fleet's `histories`, nextest's configuration | None. `.ci/run` still runs `.ci/faults` |
| `an_audit_ends_beside_another_machine_…` | Stricter: its bound fell from 3,600 s to 150 s, with the same workload |
| `sweep::full_disk` | New since 0.5.0. In cca1d51c three expectations went from status 1 to 100, as `docs/commands.md` now says. Their disks, seeds and counts stayed. Two of the three do not check that the error in writing is reported |
| `ledger::tests::links` | Two tests share a new setup. They break the same links both ways, at the same 3,000 bytes, with the same writes. The test of three no longer has a proxy for the leader's own address |
| `a_sweep_of_a_version_1_build_is_found_in_either_spelling` | Deleted, and no fault test. Such a build can no longer sweep, which `old_builds.rs` tests |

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

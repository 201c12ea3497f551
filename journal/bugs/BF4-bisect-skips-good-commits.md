# BF4. `--bisect` skips every good commit if the guilty one also added an event

Status: fixed

**Found by** a tester of ids and of the confirmation of fixes, a model.

**Promise.** "A commit is bad only if it has a failure of the same group, and good if fresh runs rule that out" (`failures.md`, "Finding the guilty commit"). The manual lets a stale commit be skipped, but AE1 does not name this cost.

**How it showed.** A commit added a feature that emits `Cached`, and a wrong answer with it. Each earlier commit answers every request rightly under the same scenario, and was skipped: "no run has the event `Cached` any more".
Git ended with "We cannot bisect more!". Every time.

**Control.** Without the new event, the guilty commit is found. Release 0.4.0 finds it in both cases.

**Cause.** `lost_outputs` (`seedbed-runner/src/fix/occasions.rs`) demands every kind of event and datagram of the failure's build, whether or not the check concerns it. That suits later code, but a bisection goes back to before they existed.

Class: broken promise, with no wrong answer. Trigger: a kind of event that is no older than the bug, as when a new feature is buggy.

**Fix.** `--bisect` demands only the kind of event that the check rejected, and some output. In `compare`, an old build that lacks outputs leaves the group new.

**Test.** `false_fixes::a_commit_from_before_an_event_existed_is_good`.

# BX2. The return of `main` still excuses a bad value under a `lasting` rule (what is left of BV4)

Status: fixed

**Found by** a tester of scenarios, a model. Class: wrong pass.

**Promise.** linux.md: where no exit is allowed, the return "unlike a crash ... excuses nothing". BV4's entry: "The values are no longer withdrawn."

**How it showed.** A server publishes `pending = 1`, never finishes that request, and returns from `run` a second later, as a loop of `while let Ok(..)` does. The scenario allows no exit and no fault. `never("stuck", published("pending", |n| *n > 0).lasting(secs(5))).during(secs(20))` passes, and so does the `always` of the opposite. This is the manual's own example of `lasting`.

**Control.** The same server fails both if it keeps running.

**Cause.** `State::check` (`condition/state.rs`) still withdraws the candidate at `Happening::Returned`, as at a crash. BV4's fix refuses only a *reading* after the return, and a window that is already open reads nothing again. The arm came with BP2's fix, fcb8d6f0.

**Fix.** A return withdraws nothing. A condition that would hold by the value of a node that has returned fails the run, since either answer could pass a bug.

**Test.** Two rows of `returns::a_return_that_was_not_allowed_excuses_no_value_and_answers_no_signal` in the canaries. It was not run without the fix. The tester's case is right now.

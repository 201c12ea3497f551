# EB4. A deadlock of two mutexes in a stripped Rust executable now passes, if one lies where a `Condvar` was freed

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong pass.

**Promise.** docs/executables.md: "A circle of what only may be such waits, as in a stripped program, makes the run `inconclusive`."

**How it showed.** An `Arc<Condvar>` is notified twice and dropped. malloc gives its block to an `Arc<Mutex>`, which is then part of a plain AB-BA deadlock. Stripped, the run passes.

**Control.** Without the earlier condition: inconclusive (106). With symbols: fails (100).

**The code before 0d4728db is right:** 106. A regression of 0d4728db.

**Cause** (by reading). `words_at_wakes` is never forgotten, so the stale 2 makes `awaited_in_rust` take the contended mutex for a condition. The converse is left of BT7: a new `Condvar` at 0, where an old one was notified once, is `Unknown` (106 in both versions), since only a missing entry counts as 0.

**Fix.** That guess is deleted. [A wait that is not recognised has no answer](../waits-of-executables.md).

**Test.** `a_wait_that_is_not_recognised_has_no_answer_if_it_lasts` in `examples/executables`, in which this program passed before the fix.

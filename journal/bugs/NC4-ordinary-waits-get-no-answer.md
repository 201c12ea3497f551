# NC4. Correct executables that wait on a semaphore, a lock or a `OnceLock` are inconclusive

Status: open

**Found by** a tester, a model. Class: no answer. 0.5.0 passed these programs.

**How it showed.** A pool of C threads that exits was inconclusive in 1 to 3 seeds of 20. A Rust thread in `OnceLock::wait` always was, and so is one in `park` with link-time optimisation.

**Cause.** An exit can fall between an unlock or a post and the woken thread's turn. The lock then has waiters and no holder, and the semaphore counts more waiters than the kernel.
Both were taken for a layout that is not understood, and after an exit there is no second look. `Once::wait` was not among the known names.

**Mended.** A known lock without a holder is changing hands if a wake on it is seen to be under way. Without one it still has no answer. A semaphore may count threads that are
not blocked. A wait for a `Once` is for its initialiser, or for nobody if its word says that none has begun.

**Tests.** `an_exit_while_a_lock_changes_hands_hides_no_deadlock_and_is_none`, whose eight correct programs failed before the fix, and `a_wait_for_a_once_is_for_its_initialiser_if_it_has_one`, which did too.
Seven of those programs then passed 300 seeds each with `preempt`.

**Left.** Link-time optimisation inlines `park`, so no symbol names the wait. Its word and the form of its call cannot stand in for the name: a reader of an `RwLock` that is written, and wanted by
another writer, makes the same call with the same word. Inlined functions could be read from line tables, where a program has them. That is not built. `may_wait_for_good` lets the program pass.

**Case.** `tests/open-bugs/second-read/inlined-park.sh`.

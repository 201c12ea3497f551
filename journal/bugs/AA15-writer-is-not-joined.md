# AA15. Without `allow_exits`, a `main` that returns without joining its writer always passes

Status: fixed

**Found by** a reading of the project's own journal.

**How it showed.** `main` started the thread that saves its state, and returned. The state was saved in 200 of 200 seeds.

**Cause.** Where no exit was allowed, other threads finished the turn of the return, and only later effects failed the run. [TJ2](TJ2-return-lets-threads-finish.md) had kept that for compatibility.

**Fix.** The turn ends at the return, so any effect after it fails `no-escape`. Letting the seed drop the threads in silence was rejected: in those seeds a node that is meant to serve would pass every `never`.
A node for which the loss is harmless needs `allow_exits`.

**Test.** `returns::a_writer_that_is_not_joined_fails_where_no_exit_is_allowed`.

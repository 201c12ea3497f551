# BH1. A `run` that forgot to wait had its server dropped in silence if it had also started a thread

Status: fixed

Found by a tester of the fixes to returns.

## How it showed

`run` started an idle thread, spawned its server and returned. It passed a window that the server would have broken. TD1's fix had
caused this.

## Cause

Any thread that began in the last poll was taken for a job of the blocking pool, for which the runtime is dropped.

## Fix

The pool's own threads are counted, as the runtime names them. It costs nothing. ER7 has what is left.

## Test

`returns::a_thread_of_its_own_does_not_hide_a_task_that_run_has_left`, which is the tester's case. Only that case was seen to
fail.

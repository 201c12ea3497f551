# DG3. With shards, a failure before a hang was `inconclusive`

Status: fixed

**Found by** a tester, a model. Class: a wrong answer. On one core the verdict was `fail`.

**Cause.** At the time limit the server executes the attempt again on one core. The runner counted the progress of both executions as one, so the standstill was never over half of it, and the machine was blamed.

**Fix.** The server says when it begins again (`Reply::Again`), and only the last execution counts. The extra time after a failure still grows with both executions, so such a run takes longer than on one core.

**Test.** `a_hang_is_one_in_an_attempt_that_was_executed_again`. The whole case rests on seconds of real time, so it is not among the tests. Run by itself, it now gives 100 on two cores as on one, in 583 s against 349 on a busy machine.

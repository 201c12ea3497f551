# DL2. On a slow processor, a thread that computes or spins waits for other threads' inputs

Status: fixed

**Found by** a tester of 0.6.0, a model. Class: wrong failure.

**How it showed.** A job that costs nothing took 1.56 s beside a thread that read datagrams slowly. A spin of 100 µs took 113 ms.

**Cause.** A thread that gave way waited for the end of any stall, and a slow processor's work was one.

**Fix.** That of [NN8](NN8-overload-hides-a-spin.md): work is a wait of its own. Both of the tester's cases are right now.

**Test.** `a_short_loop_ends_during_an_overload`, which was written for NN8. No test times the job.

# TK4: Ctrl-C on a worker used up the tries of sound runs

Status: fixed

**Found by** the tester who checked clients' records.

**How it showed.** About one attempt in 16 that Ctrl-C stopped was listed as a death of the run. After 80 stops, four sound runs were `inconclusive`.

**Cause.** The signal goes to the whole group and killed the builds. A slot could report that before the worker had seen its own signal.

**Fix.** A worker blocks SIGINT for its builds, as it does SIGTERM, and they end with it. A process group of their own would have covered builds of 0.2.0 too, but they
would then go on computing while their worker's group is paused.

**Test.** `ctrl_c_does_not_reach_a_run`. It was not seen to fail; the tester's script was, and is right now.

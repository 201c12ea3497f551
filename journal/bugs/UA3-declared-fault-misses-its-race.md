# UA3. A bug that `keep_restarting` had found passed for fixed after a timer changed

Status: fixed

**Found by** a tester of searches and adapted replays.

**How it showed.** One seed in several hundred restarted a node between its write and its sync. With a longer batch that restart came before the write, and `--adapt`, `--bisect` and the kept regression passed.

**Cause.** A declared step keeps its time, so every move was the same attempt. Other dice had the failure too seldom to be tried, which raised no doubt while the scenario drew the same.

**Fix.** For such a failure, its own build finds the declared faults that it needs. For each it stores how many inputs of each sort its node has before and after it. A pass is stale if an input has crossed such a fault. A sort whose total has changed is passed over, since most fixes add a timer or a sync.
Comparing the inputs' times was rejected, because one more timer draws all latencies anew.

An edit that both moves the race and changes those totals, and a `sim.crash` at a drawn time, which is no step, are in [TR2](TR2-rare-luck-passes.md).

**Cost.** An artifact has one more optional field. A true fix that moves an input across such a fault is stale.

**Test.** `searched::a_rare_race_with_a_declared_fault_confirms_a_fix_only_while_the_fault_keeps_its_place`. It fails with the command of db79ef47.

# NU4. `suspend` leaves the machine of a killed node awake

Status: fixed

**Found by** a tester, a model. Class: failure of correct code. It was in no release.

**How it shows.** After a kill, `sim.suspend` only put off the boot. The machine answered each `Syn` with a `Rst`, where a sleeping one is silent.

**Cause.** Only a running node was put to sleep, but a killed one's machine keeps its power.

**Fix.** A machine with power sleeps, whether or not it has a process. As with the pause of a node that is down, the log has no entry for that; it tells each loss.

**Test.** `the_machine_of_a_killed_node_sleeps_too`, which failed without the fix.

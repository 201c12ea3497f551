# BB9. A sweep whose own coordinators hang gives up after 180 s, and says that it was 45

Status: open

A tester of the clients and connectors, a model, found it.

**Promise.** "A sweep with a cluster of its own exits 1 if that has had no leader, or only benched workers, for 45 s" (`docs/internals/sweeps.md`).

**How it shows.** `stalled-sweep-gives-up-late.sh`. Start `seedbed sweep` with no `--cluster`, and pause two of its three coordinators. After 180 s it says "the local cluster has been unable to work for 45s".

**How often.** 2 of 2, both at 180 s. A third was still waiting when it was stopped at 100 s.

**Control.** A sweep with no pause ends with status 0.

**Cause.** `stalled` (`seedbed-fleet/src/local.rs`) counts each poll as 1 s. A poll also waits 3 s for a coordinator that does not answer, so 45 of them take 180 s.

Class: broken promise. The trigger is an ordinary fault.

# OD7. A write that nothing reads needs an entry, in a node that has other writes

Status: open

**Found by** a tester of [the new comparison of twin runs](../twin-runs-need-evidence.md), a model. Class: false 106.

**How it showed.** A node wrote `notes` before `count`, under `restart`. 26 of 100 runs differed in `inputs: a fault`.

**Cause.** It was not traced. Which writes a crash keeps probably follows their ids, which the new write shifts.

**What would fix it.** Deciding a write's fate by its file and its number there. That changes stored schedules, and was not tried. The manual names the exception.

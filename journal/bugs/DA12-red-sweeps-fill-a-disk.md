# DA12. Several accepted sweeps can fill a disk if they turn red, and their verdicts then wait

Status: open

**Found by** a reader of the project's records, a model. Class: a stall or a crash.

**Cause.** No room is set aside for an open sweep.

**Left to try.** Lower their limits as room shrinks. No fix has been tried.

**Case.** `tests/open-bugs/expect DA12`

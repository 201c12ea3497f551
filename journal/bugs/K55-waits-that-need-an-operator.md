# K55: A full disk cannot apply a deletion, and some waits have no limit

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** By reading: a full disk waits for an operator, disks that all take over a second to sync may stall, and `sweep
--detach` and a draining worker wait for a leader with no limit.

**Cause.** A deletion is a write, and verdicts were saved to the last byte.

**Fix.** Verdicts now wait, with a warning, at a sixteenth of the reserve, so the ledger no longer fills its leader's disk by
itself and a deletion still has room.

The rest is open. A disk that something else has filled still needs an operator; a file kept in reserve would help only until that
program wrote again, and was not tried. Slow disks were not looked at. The two waits are meant: both say what they wait for, a
signal ends them, and giving up would drop a sweep or a verdict.

**Test.** `verdicts_leave_the_last_of_a_disk_for_deletions`.

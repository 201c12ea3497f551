# D5. No test showed that everything of version 2 still opens

Status: fixed

**Found by** the developers, by reading.

**How it showed.** The byte samples of version 2 came from five small runs, and were older than most kinds of decision and log entry. Moving a variant
of a schedule, or renaming a field that has a default, would have broken stored files with every test green.

**Cause.** Samples were made when the version was raised, and the version then gained variants without new samples.

**Fix.** The code of 4d099a0 encoded six traces and their verdicts, which together hold every field and every variant: each kind of evidence,
strategy, decision, log entry and coverage. The values are written out in the test, so a sample must decode to exactly what it meant, and a new field
has to be given its value for old files there. They are constructed, since no few real runs reach every variant; the samples from real runs stay
beside them. Ledgers and backups have samples of their own, in the fleet's crate. It costs nothing at run time.

**Test.** `every_kind` in `crates/seedbed-format/tests/versions.rs`. It guards against later changes, so there was no state of the code in which to
see it fail.

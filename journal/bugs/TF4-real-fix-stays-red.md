# TF4. A true fix leaves its kept regression stale, and so would any fresh one

Status: open

**Found by** a tester of the fixes to verdicts and regressions.

**How it showed.** An index was written together with its record. The fix writes it after the record's sync, and all 8 failures were then
stale. So is any failure that needs a value as rare as 1 in 2,048. Since M6 that is red, and its advice to keep a fresh failure leads back
to the same place.

**Cause.** A decision to keep a write finds no event once the fix leaves that write synced. Every kind of staleness has the same advice.
[The measurement](../stale-schedules.md) had only the reference node's defects.

**Fix.** None yet. Deleting the file is the only way to green.

**Test.** Expected to fail: `tests/open-bugs/regressions/real-fix-stays-red.sh`.

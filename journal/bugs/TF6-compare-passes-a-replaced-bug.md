# TF6. `compare` passes a new bug that took a fixed one's place in its group

Status: open

**Found by** a tester of the fixes to verdicts and regressions.

**How it showed.** One night had bug A in 43 of 100 runs. The next had A fixed, and B in 83, in the same group. `compare` exited 0. With A
left in, it exits 100.

**Cause.** By reading: the old examples miss on the new build because A is gone, and T1's test takes that for the noise of a harmless edit.

**Fix.** None yet. When most examples miss both ways the test shows nothing, which should be exit 106.

**Test.** Expected to fail: `tests/open-bugs/regressions/compare-replaced-bug.sh`.

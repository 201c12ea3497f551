# BS6. `replay --memory-limit 2048` is ignored for a run that a lower limit left inconclusive

Status: open

**Found by** a tester of the fixes to verdicts, a model. FR4's fix brought it to files of 0.4.0. Class: small.

**How it showed.** The replay needed "more than 8 MiB" again. With 2047 it passed.

**Cause.** `Runner::memory_limit` takes an option that equals the default for one that was not given.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BS6/usual-memory-limit.sh`.

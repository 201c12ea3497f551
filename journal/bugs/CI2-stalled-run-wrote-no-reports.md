# CI2. `run` wrote no reports if SIGTERM came while it waited for its reader

Status: fixed

**Found by** [T12's test](T12-stalled-reader.md), which failed once in CI under load.

**How it showed.** The command exited 1, and `junit.xml` was missing.

**Cause.** The test usually signals between two verdicts. If a write was already waiting, its error left `run` before the reports were
written. `sweep` reports after any error.

**Fix.** An error after the signal counts as the interruption.

**Test.** T12's, unchanged. It reaches this order only now and then, since nothing shows from outside that a write has begun to wait.

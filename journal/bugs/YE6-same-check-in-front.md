# YE6. A bug was good and gone behind another that fails the same check

Status: fixed

**How it showed.** Every run failed a `check_eq` in other words and without the needed duplicate. `--bisect` said "not found in 408 runs, of which 408 failed in other ways", and exited 0.

**Cause.** A run that had the wanted signature, but another group, was never thought to hide the failure.

**Fix.** The trial is stale if the stored schedule has such a failure no later than it had its own. Counting every such fresh run was tried first, and made true fixes stale beside a bug that comes later or needs another fault.

# YE2. Deleting the failing check passed for a fix if another had its name

Status: fixed

**How it showed.** A helper checks twice, or each node has a window. Without the one that failed, every command said that the bug was fixed. So it did with a `run_for` in front of a missed wait.

**Cause.** The exposure asked only whether the name was judged, and measured a wait from its own start.

**Fix.** Counting the judgements of each name missed unnamed waits, and checks whose number the seed draws. Now the scenario must make [the same calls](../rediscovery.md#the-same-test), one by one.

# YE2. Deleting the failing check passed for a fix if another had its name

Status: fixed

**How it showed.** A helper checks twice, or each node has a window. Without the one that failed, every command said that the bug was fixed. So it did with a `run_for` in front of a missed wait.

**Cause.** The exposure asked only whether the name was judged, and measured a wait from its own start.

**Fix.** Measuring counts how often runs without faults judge the check. If three seeds agree, a changed build must reach that count. A wait is also late if both its leg and the time since the last action are longer than they were.

**What is left.** The count goes by name, so the loss of one of several unnamed waits, or of a check whose number the seed draws, can pass. That is part of XA2.

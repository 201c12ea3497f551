# YE5. The printed `keep --confirm` failed unless the target was the default one

Status: fixed

**Cause.** A kept file has no build beside it to name its package and test target, so the commands compiled the default ones.

**Fix.** They take both from the directory that the file is kept in.

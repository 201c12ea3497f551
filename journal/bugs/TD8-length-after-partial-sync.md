# TD8. The manual promised more of a partial sync than it keeps

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A file that a plain write had extended was short again after a write with `O_SYNC` to its start, and a crash.

**Cause.** The manual said that such a sync covers the file's length. POSIX promises only what is needed to read the synced bytes.

**Fix.** The sentence, which came with the fix of [H2](H2-sync-of-a-range.md), now says so.

**Test.** None, since no behaviour changed.

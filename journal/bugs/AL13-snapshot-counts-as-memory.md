# AL13. Taking a snapshot makes untouched memory count, so a fix is `STALE`

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Wrong failure. **Trigger:** plain use, with a slow boot that reserves a large cache.
- **Promise:** "Snapshots take up to a quarter of `--memory-limit` … on top of that limit" (executables.md).
- **Steps:** `snapshot-counts-as-memory.sh`. Three nodes each `malloc` 800 MiB, and use 24. Find a failure, fix it, and run `replay --adapt`.
- **Expected:** the fix is tried. Runs and replays fit the default limit.
- **Got:** `STALE`: "needed more than 2048 MiB of memory". Shrinking also ended at a later failure than the control's, with no note.
- **How often:** 2 of 2. Eight Node.js nodes did not show it.
- **Control:** with 30 MiB reserved, no attempt meets the limit. I did not wait for its whole confirmation.
- **Cause:** `write_pages` (`seedbed-exec/src/snapshots.rs:80`) reads every writable page. That maps Linux's page of zeros there. The next measurement counts them all, as in AL9.

**Fix.** That of [AL9](AL9-pages-only-read.md).

**Test.** `snapshots::a_snapshot_does_not_make_untouched_memory_count`, which keeps a boot that has reserved more than the limit, and takes it over. It fails if the fix is taken out. The tester's case was run again, and passes.

# AL9. Pages that were only read count as held, so the run is `inconclusive`

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Wrong failure. **Trigger:** plain use, with a large sparse table.
- **Promise:** "A process that holds over 1 GiB makes the run `inconclusive`" (executables.md).
- **Steps:** `pages-only-read.sh`. `calloc` 1,200 MiB, and scan it.
- **Expected:** a pass. On Linux it holds under 100 MB.
- **Got:** `inconclusive`: it "holds over 1024 MiB".
- **How often:** 2 of 2 runs.
- **Control:** no scan.
- **Cause:** `resident_pages` (`seedbed-exec/src/address_space.rs:479`) asks `mincore`, which counts the shared page of zeros.

**Fix.** The count is capped by the process's peak from `getrusage`, which leaves the page of zeros out. That peak starts at the attempt's own, so a process that reads zeros can be charged up to that much.
The first fix read the exact count from `/proc/self/statm`. A worker's sandbox forbids that, so no executable started there, as the sweep of `.ci/executables` showed.

**Test.** `pages_that_were_only_read_take_no_memory`. It failed before the fix. The tester's case was run again, and passes.

**What is left:** FR6.

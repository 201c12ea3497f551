# HH1. An executable passed with 1,500 MiB from `MAP_POPULATE`

Status: fixed

**Found by** a tester of 0.5.0, a model, who left it as a lead. Class: wrong pass.

**How it showed.** A program that Linux would give the memory at once passed the bound of 1 GiB, as long as it touched none of it.

**Cause.** The flag was ignored, and only pages that are really resident were counted. So it was with `MAP_LOCKED`, `mlock`, `mlockall` and `MADV_POPULATE_WRITE`.

**Fix.** The address space lists the writable pages that such a call brings in, and those that are not resident are added to the count. They take no real memory. The process is measured after every 8 MiB of them.

**Cost.** A boot that populates that much gets no snapshot.

**Test.** `limits::pages_that_linux_would_bring_in_count_as_held` in `examples/executables` has seven ways that hold the memory and six that do not. It failed without the fix. The lead had no case of its own.

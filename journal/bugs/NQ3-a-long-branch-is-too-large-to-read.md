# NQ3. A long run's failing branch is too large to read

Status: fixed

**Found by** a tester, a model. Class: a broken promise. It was in no release.

**How it shows.** A branch of 40 nodes and 1,200 s is saved as 134 MB, and every command refuses a file over 64 MiB. One of 120 nodes and 60 s takes 5 MB.

**Cause.** A branch stores its whole schedule, and `Trace::save_in` does not check the limit that reading has.

**Fix.** A long schedule is stored as the way to grow its branch again. Every trace is saved through one function, which refuses what could not be read.

**Test.** `the_branch_of_a_long_run_has_a_small_file`, which failed without the fix.

# DP2. A whole red night could not end with default settings

Status: fixed

**Found by** a fifth of such a night on 320 cores, read by a model. Class: a broken promise. A failing run stored 607 KB, so the default limit of 8 GiB would have ended the night after about 14,000 of 40,000 runs.

**Cause.** A run's failures repeat each other's events and schedules, and each event names its fields.

**Fix.** A file's body is compressed, to about a fifth. See [what a red night stores](../what-a-red-night-stores.md). Nothing is left out.

**Test.** `the_files_of_a_red_night_of_40_000_runs_fit_in_8_gib`, on a file that 0.6.0 wrote, which is three times too large as it is.

# K65. The manual named an option that does not exist, and a wrong default

Status: fixed

**Found by** a reading of the project's own journal and history.

**How it showed.** `run` and `build` refused `--debug`. The default of `faults` has four hazards beyond `all`, and the table of shapes
lacked `hostile`.

**Cause.** The code changed and the pages did not.

**Fix.** All three are corrected.

**Test.** None.

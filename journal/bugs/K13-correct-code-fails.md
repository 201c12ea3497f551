# K13. Three kinds of correct code failed

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** A loop around `yield_now` failed after 175 ms. A second boot's `getopt` missed its options. A shared function that reads
a lazy table was `diverged`.

**Cause.** A runtime that only yields is taken for a livelock. `getopt`'s state was common to all nodes. The table is made inside the node
only where the call was skipped.

**Fix.** `getopt` is fixed. The other two are open.

A loop that watches the clock cannot be told from an endless one by its calls, since the runtime reads the clock at each poll too. Giving it
longer would let an endless loop pass a short scenario. A fix to try is to judge it at the run's end.

Running each boot's first call for real would mend a table that is always read, but not one that is read for some inputs.

**Test.** `processes::every_boot_parses_its_options_afresh`.

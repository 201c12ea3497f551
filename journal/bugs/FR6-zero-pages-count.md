# FR6. Pages that were only read can still count as held, up to the attempt's peak

Status: open

**Found by** a reader of the fixes and their entries, a model. It is what is left of AL9.

**Cause.** `mincore` counts the page of zeros, and the peak that caps the count starts at the attempt's own. The exact count is in `/proc`, which a worker's sandbox hides. No further fix was tried.

**Case.** `tests/open-bugs/programs/pages-only-read.sh`.

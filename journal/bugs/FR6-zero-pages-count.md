# FR6. Pages that were only read can still count as held, up to the attempt's peak

Status: open

**Found by** a reader of the fixes and their entries, a model. It is what is left of AL9.

**Cause.** `mincore` counts the page of zeros, and the peak that caps the count starts at the attempt's own. The exact count is in `/proc`, which a worker's sandbox hides. Two more ways were thought through, and neither was built. Leaving out pages that hold only zeros would pass a program that has filled its memory with them.
A process that the stub forks would start with a peak of its own, but there was no time to change how each is started and watched.

**Case.** `tests/open-bugs/programs/pages-only-read.sh`.

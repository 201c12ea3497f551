# K29. A shared function that ignores an argument can crash its hook

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** It was read, and one try with a `&str` did not show it.

**Cause.** The compiler may pass garbage for an argument that the function never reads, and the hook reads it for its key.

**Fix.** None. Taking the function's address does not stop that optimisation. The run is `diverged`, and never a pass. Leaving the argument
out of `inputs` avoids it.

**Test.** `tests/open-bugs`.

# K59. The Kademlia example misses its lookup, for a reason that was only guessed

Status: open

**Found by** a reading of the project's own journal and history.

**How it showed.** It missed in one of 70 seeds, and its workload was changed. Five of 600 seeds still failed (D6). CI runs four, and the
example has no restarts.

**Cause.** Not known.

**Fix.** None was tried, for lack of time. The next step is to read the shrunk story of one of those five.

**Test.** A slow case runs the 600 seeds. It was written and not run.

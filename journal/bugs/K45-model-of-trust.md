# K45. `compare` executes builds, and a worker is trusted with its hashes

Status: not a bug

**Found by** a reading of the project's own journal and manual.

**How it showed.** It was read in the manual.

**Cause.** Comparing nights needs their builds, and only a second execution can check a hash.

**Fix.** None. It is the stated model of trust, and the README repeats it.

**Test.** None.

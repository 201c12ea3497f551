# K18. The storm misses the brief's 60 s

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** The reference node's storm of 5 million datagrams took 82 processor seconds on an idle machine, in release 0.2.0.

**Cause.** Library cryptography, assertions and a heap for each boot. [The cost of a storm](../cost-of-a-storm.md) has the profile, which is
flat.

**Fix.** None was tried. Only work on speed would mend it, and this release has none.

**Test.** `tests/open-bugs/storm/takes-a-minute`.

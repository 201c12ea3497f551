# K18. The storm misses the brief's 60 s

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** The reference node's storm of 5 million datagrams took 82 processor seconds on an idle machine, in release 0.2.0.

**Cause.** The node with its cryptography takes about half of the time, and the kit a fifth. [The last trims](../last-trims-of-the-night.md) have the profile.

**Fix.** In part, by [work on the kit, the curves and the engine](../cost-of-the-night.md). With all 32 cores busy, a tuned storm takes 69 s (69–72), where release 0.3.0's took 149.
After the last trims, a plain `seedbed run` beside other benchmarks takes 63.5 s (59.3–73.2). Each is [the median of three, with its range](../figures-of-0.4.0.md).

**Test.** `tests/open-bugs/storm/takes-a-minute`.

**Since then** the reference node [no longer shares its own checks](../no-sharing-on-trust.md), which made the storm about two fifths slower.

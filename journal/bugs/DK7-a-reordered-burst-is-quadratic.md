# DK7. A reordered burst is quadratic

Status: fixed

**Found by** a tester of the clients at their limits, a model. Class: hang.

**How it showed.** 50,000 like events in one turn, emitted last first, took 25 processor seconds.

**Cause.** Each old output was looked for among all the new ones.

**Fix.** [The new comparison](../twin-runs-need-evidence.md) pairs outputs through a hash map.

**Test.** The tester's script, which compares the processor time of two sizes. The project has none, since its tests do not depend on the host's speed.

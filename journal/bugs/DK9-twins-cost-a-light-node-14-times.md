# DK9. `--against` costs a light node 14 times as much

Status: fixed

**Found by** a tester of the clients at their limits, a model. Class: smaller promise.

**How it showed.** Runs of 0.7 processor seconds had twins of 9.1, and one exceeded a limit that its run kept.

**Cause.** Every entry of both logs was worded and sent, even if their hashes agreed.

**Fix.** [The new comparison](../twin-runs-need-evidence.md) compares hashes first. Attempts that send their deeds use a leaner encoding, and may compute for ten times the limit.

**Test.** The tester's script. The project has none, since its tests do not depend on the host's speed.

**Cost.** A run in which the builds differ still costs several times more, which the manual now says.

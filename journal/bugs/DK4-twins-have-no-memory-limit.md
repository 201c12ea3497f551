# DK4. Twin runs have no limit on memory

Status: fixed

**Found by** a tester of the clients at their limits, a model. Class: crash.

**How it showed.** With 30,000 events of 10 KB, the command held 1,433 MiB under `--memory-limit 100`.

**Cause.** Both logs were held whole, with their texts.

**Fix.** [The new comparison](../twin-runs-need-evidence.md) holds one moment of virtual time, of at most 64 MiB for each build. A larger one gives 106.

**Test.** `a_moment_that_does_not_fit_the_window_is_not_compared`. The old comparison had no window to try it on, so only the tester's script was seen to fail.

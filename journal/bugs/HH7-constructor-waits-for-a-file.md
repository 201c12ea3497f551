# HH7. A library's constructor that waited for a file hung the command

Status: fixed

**Found by** a tester of 0.5.0, a model, who left it as a lead. Class: hang.

**How it showed.** The library polls for settings that only the nodes are given. The command was silent for 30 s, and then refused the build.

**Cause.** The constructor waited in real time while the scenarios were listed ([HH3](HH3-listing-runs-constructors-unsealed.md)). In the scenario's own process it would have waited for ever, in virtual time.

**Fix.** Nothing reaches the scenario or a plain node while its constructors run. So those that still wait after 10,000 timeouts and 60 virtual seconds are refused.
In the scenario that counts only if it goes on to use the library. A plain node fails `no-escape`.

**Cost.** Each attempt of such a build goes through those timeouts. A constructor that would have given up by itself after more is refused.

**Test.** `examples/executables/tests/waiting_library.rs`, which failed without the fix. The lead had no case of its own.

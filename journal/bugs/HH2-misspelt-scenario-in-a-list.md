# HH2. `run --known` dropped an entry with a misspelt scenario in silence

Status: fixed

**Found by** a tester of 0.5.0, a model, who left it as a lead. Class: small.

**How it showed.** The listed failure was red, and nothing said why.

**Cause.** Other scenarios' entries were filtered out before anything looked at them.

**Fix.** Each entry whose scenario the build lacks draws a warning with the nearest name, as under `cargo test`. It is no error, since one list may serve several builds, and such an entry excuses nothing.

**Test.** `known::an_entry_for_a_scenario_that_the_build_lacks_is_named`, which failed without the fix. The lead had no case of its own.

# YA4. Nothing behind a known failure was repeated without sharing

Status: fixed

**Found by** a tester of the audits.

**How it showed.** A shared function that is not pure hid a bug behind a known failure. `run` and `sweep --audit 100` exited 0, and 106 without that failure.

**Cause.** Only passes and shrunk failures were repeated without sharing.

**Fix.** So is the attempt that goes on past a failure, if it has at most 50,000 events or is audited as its table's first run. A search has the fix of [YA3](YA3-search-repeats-only-passes.md).

**Test.** `a_shared_function_that_is_not_pure_does_not_hide_behind_a_failure`.

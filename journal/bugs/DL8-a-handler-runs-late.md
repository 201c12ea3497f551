# DL8. A slow Rust thread runs its own code before a signal's handler

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** A server that tests a flag after each `recv` served once more after `SIGTERM`.

**Cause.** A thread took signals only inside a call, and its stall came after that.

**Fix.** It takes them when a stall ends at the return from a call, or at a block.

**Test.** `a_handler_runs_before_the_code_that_follows_some_work`, which failed without the fix.

**Cost.** Runs in which a signal meets a stalled thread can have other hashes.

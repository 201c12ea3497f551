# CI7. A test's leader fell silent, and its worker hung up

Status: fixed

**Found by** `the_sandbox_changes_no_byte_of_a_trace_or_an_artifact`, which failed once at a load of 280, with `Closed`.

**Cause.** The test was wrong. It plays the leader, and executed each run outside the sandbox on the leader's own thread, with no heartbeat
meanwhile. A worker rightly hangs up after 8 s of silence. This comes from reading; the failure was not repeated.

**Fix.** The test makes its seven expected traces before it starts the worker. It compares the same bytes. The product did not change.

**Test.** That test.

**Review.** A tester who did not write the change read it, and ran nothing. The old test was wrong, and the new one is as strict: it compares the same seven whole traces.

# TN4: A retried `--key` of 0.2.0 was refused

Status: fixed

**Found by** a tester of the latest fixes. TK8's fix caused it.

**How it showed.** 0.2.0 submitted a suite with `datagrams = " 1000"`, a key and a build of 0.1.0. After the upgrade the same command exited 2.

**Cause.** TK8's fix took the build's version for that of the command which first submitted. 0.1.0 stored its own spelling of a value, and 0.2.0 stored it as written.

**Fix.** For a version 1 build, if the plan in 0.1.0's spelling is refused because the key is taken, the plan as written is submitted. Another suite is refused both times.
It costs one more request and one more packing of the build, only after a refusal.

**Test.** `a_sweep_of_a_version_1_build_is_found_in_either_spelling`.
The tester's script is right now.
The new test fails without the fix.

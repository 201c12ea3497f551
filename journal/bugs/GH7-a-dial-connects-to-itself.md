# GH7. A loop that dials a closed, odd port of its own machine connects to itself

Status: fixed

**Found by** a tester of 0.5.0, a model, who left it as a lead. Class: wrong failure.

**How it showed.** On Linux it never does, so a port that `bind` once chose is safe to dial.

**Cause.** Dials and binds drew from all ephemeral ports. Linux gives dials the even ones, and binds the odd ones.

**Fix.** So does the model, while it has any. That changes the hashes of runs with TCP.

**Test.** `a_dial_takes_an_even_port_and_a_bind_an_odd_one`, which also runs on the real kernel. It failed without the fix, and is the first case.

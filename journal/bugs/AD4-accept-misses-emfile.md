# AD4. With no descriptor free, `accept` waits where Linux gives `EMFILE`

Status: fixed

**Found by** a tester with public bug reports, a model.

**How it showed.** A loop of `accept` that gives up at any error passed 20 of 20 runs, and failed on Linux.

**Cause.** The model asked for a descriptor only once a connection waited.

**Fix.** It asks first, for every kind of socket.

**Test.** `accepting_needs_a_descriptor_even_if_nobody_has_dialled`.

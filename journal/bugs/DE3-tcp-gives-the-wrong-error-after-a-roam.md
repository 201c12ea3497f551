# DE3. After a roam, TCP always ends with `ETIMEDOUT`

Status: fixed

**Found by** a tester who retold public bug reports, a model. Class: wrong pass.

**How it showed.** A client that dials again only after a timeout or a reset passed. Linux gives `ENETUNREACH` if a segment was under way at the roam.

**Cause.** A connection did not know that its address had gone.

**Fix.** It notes how much it had sent by then. If it repeats any of that on IPv4, it ends with `ENETUNREACH`.

**Test.** `a_connection_from_the_former_address_ends_as_on_linux`, which failed without the fix. Its answers are those that the testers had from Linux.

# DL9. After a roam, TCP over IPv6 sends nothing

Status: fixed

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** On Linux the peer gets the bytes, and so executes a request that its client thinks has failed.

**Cause.** Both families were stranded.

**Fix.** Only IPv4 is.

**Test.** `a_connection_from_the_former_address_ends_as_on_linux`, which failed without the fix.

**Cost.** Runs with such a connection have other hashes.

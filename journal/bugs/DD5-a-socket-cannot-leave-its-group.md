# DD5. After a roam, a socket cannot leave its group

Status: fixed

**Found by** a reader of other software's documents, a model. Class: wrong failure.

**How it showed.** Leaving by the former address gave `EADDRNOTAVAIL`, and joining again `EADDRINUSE`. Linux allows both.

**Cause.** The interface was sought among the present addresses.

**Fix.** A membership keeps the address by which it was made.

**Test.** `sockets_answer_as_on_linux_once_their_address_has_gone`, against the real kernel. It failed without the fix.

# HK2. A node is blamed for ignoring a request that its full socket dropped

Status: fixed

**Found by** a developer of the discovery kit, a model, in a fresh sweep of `mixed`. Class: wrong failure.

**How it showed.** Once in 200 runs, at seed 9098, under `aa7d2a79e3`. In the shape `batches`, a node of the `discv5` crate was paused three times with no turn between, while 230 datagrams came.
It challenged openers up to the 214th datagram, and none after.

**Cause.** By that count, its receive buffer of 212,992 bytes was full. The kernel dropped such a datagram without a word, so the log showed it as delivered.

**Fix.** The kernel says why no socket has taken a datagram, and the log shows this one as lost, with `Loss::Overflow`. The kit excuses it like any other loss. Excusing every long batch in the kit would have been a guess, and would pass a node that ignores part of one.

**Test.** `full_sockets::what_a_full_socket_drops_is_logged_as_lost` in the canaries, on drawn bursts, and the kernel's `the_receive_buffer_is_counted_in_bytes`.

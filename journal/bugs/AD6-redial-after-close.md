# AD6. A node that dials from its listening port cannot dial again for 60 s

Status: fixed

**Found by** a tester with public bug reports, a model.

**How it showed.** After a close that the peer did not follow, the next dial gave `EADDRNOTAVAIL`. On Linux it connects.

**Cause.** A bound dial took over only a connection in `TIME_WAIT`.

**Fix.** It also takes over a closed one whose `Fin` has been acknowledged.

The comparison with Linux had said otherwise, because its routes had `rto_min 60s`. With that, a small program was refused after 1.1 s too, and with 15 s or the default it connected. So the comparison now uses 15 s.
It then meets Linux's stubs, which reset a dial whose clock-made number is within 4 ms of the old connection's. It already waited for that clock after a dial, and now does so after an answer too.

**Test.** `a_bound_dial_takes_over_a_closed_connection_that_its_peer_keeps_open`.

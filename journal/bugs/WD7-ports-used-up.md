# WD7. Closed connections used up the ephemeral ports

Status: fixed

**Found by** making 35,000 short connections to nine addresses within a minute. Linux made them all. In the simulator a dial failed with `EADDRNOTAVAIL`, after a search that went through every connection for each port.

A dial now passes over a port without a socket only if a connection with the same two ends is left.

**Test.** `closed_connections_do_not_use_up_the_ports`, in `examples/canaries/tests/scenarios/tcp/scripts.rs`.

# XF3. A killed node's ports were silent, and every other closed port answered

Status: fixed

**Found by** comparing the model with Linux across hosts. There a machine whose process has ended still refuses, and 6 datagrams of a burst of 20 are refused.

The world treated a kill like a loss of power, and had no limit. A machine now answers until it loses power, six times in a burst and then once a second for each peer.
The answer also carries the first 520 bytes of the datagram. Linux's further limit of 1,000 answers a second to all peers together is not modelled.

**Test.** `examples/canaries/tests/scenarios/closed_ports.rs`.

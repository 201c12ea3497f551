# ZE1. A send to an address of `Place::Loopback` vanished without a count

Status: fixed

A scenario of 0.3.0 that still names `127.1.x.y` sends to the node's own loopback interface. The kernel delivered or refused that by itself, so the summary did not show that the peer was never reached.

**Fix.** The kernel reports such a send as one to an unowned address, unless a socket of the node is bound to that very address.

**Test.** The word `send-to-loopback` in `examples/canaries/tests/scenarios/unheard.rs`.

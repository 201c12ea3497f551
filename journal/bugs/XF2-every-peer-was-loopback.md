# XF2. Every peer was on loopback, so code for remote peers never ran

Status: fixed

**Found by** running published crates in their production settings. A table filter left `discv5`'s tables empty, `ip_limit` stopped them at 10 peers, and a node that panics
on its first remote peer passed 20 seeds of 20.

All nodes were in 127.1.0.0/16, up to 256 of them in one /24. They now have [places](../places.md).

**Test.** `crates/seedbed-sim/tests/sim/places.rs`.

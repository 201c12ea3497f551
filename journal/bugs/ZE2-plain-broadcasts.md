# ZE2. A plain node's broadcast counted as a send to an unowned address

Status: fixed

Only a kernel knew a broadcast address, and a plain `Node` sends without one. So a run passed although a neighbour would have heard the broadcast.

**Fix.** The world recognises groups, and carries them.

**Test.** `crates/seedbed-sim/tests/sim/groups.rs`.

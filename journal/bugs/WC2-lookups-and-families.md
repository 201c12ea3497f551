# WC2. Lookups ignored the node's families outside DNS

Status: fixed

**Found by** comparing with glibc. `/etc/hosts` gave a node without IPv4 that family first, and hid DNS for a family that it lacked. `AI_ADDRCONFIG` applied only to DNS, and not to a call without hints. `a..b` resolved as `a.b`. Families are now applied in one place for every source.

**Test.** `examples/canaries/tests/scenarios/names.rs`.

# WC4. A chosen IPv4 address was ignored after one of IPv6

Status: fixed

The node stayed without IPv4, and could not bind its address. It now gets that family back.

**Test.** `crates/seedbed-sim/tests/sim/families.rs`.

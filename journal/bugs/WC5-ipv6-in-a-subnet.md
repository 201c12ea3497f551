# WC5. A chosen IPv6 address took a subnet's member from its neighbours

Status: fixed

`set_address` moved a declared node, and a move leaves a subnet. Such a member now stays.

**Test.** `crates/seedbed-sim/tests/sim/families.rs`.

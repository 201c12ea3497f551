# XG3. Further differences from Linux, found by comparing across hosts

Status: fixed

**Found by** generated sequences of socket calls. [The journal](../comparing-across-hosts.md) lists those that could have mattered to a program.

**Test.** The subjects of `crates/seedbed-kernel/tests/linux/sockets`.

# WC8. A UDP socket worked on after a `connect` by an unknown interface

Status: fixed

**Found by** trying on Linux a case that the kernel's differential test leaves out. The call fails on both, but Linux ties the socket to that interface, so it sends and hears nothing more. A node that tried a peer's own scope and then its routable address passed here alone. The model now does as Linux does. A TCP socket that is used again after such a failure still works.

**Test.** `crates/seedbed-kernel/tests/linux/network.rs`.

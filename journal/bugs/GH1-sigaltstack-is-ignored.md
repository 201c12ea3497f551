# GH1. A Rust node's `sigaltstack` is ignored

Status: fixed

**Found by** a tester of the fixes to hosting, a model, who left it as a lead. Class: wrong failure, and wrong pass.

**How it showed.** A handler that used 200 KB of an alternate stack of 1 MiB overflowed its thread's stack. One that overflowed a small alternate stack passed.

**Cause.** The call was accepted and forgotten.

**Fix.** `entry/handler_stack.rs` keeps the setting, and runs such a handler on a stack of that size. It is not the node's own, which may have no room for seedbed's frames.

**Test.** `stacks::a_handler_overflows_the_stack_that_it_has_on_linux`, and the program `handlers-stack` of `on_linux`. The tests failed without the fix, and are the first cases.

The fix caused BT12.

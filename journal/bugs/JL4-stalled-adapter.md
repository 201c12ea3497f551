# JL4. A story puts an executable's stall at a line of Rust

Status: fixed

The adapter that starts an executable can be stalled too, apparently while a dependency decodes its configuration or a command. The story then names that dependency's line, which the executable never ran.
The stall only delays the boot or the command.

**Fix.** The thread that feeds the input has no points, like the program's proxies. Nor has the decoding of a `BlockingNode`'s configuration, which is seedbed's work.

**Test.** `a_stall_is_placed_at_no_line`. It failed before the fix. It is the bug's case.

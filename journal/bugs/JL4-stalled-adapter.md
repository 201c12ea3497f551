# JL4: an executable's stall can be placed at a line of Rust

Status: open

The adapter that starts an executable can be stalled too, apparently while a dependency decodes its configuration or a command. The story then names that dependency's line, which the executable never ran.
The stall only delays the boot or the command. No fix was tried.

**Test.** `tests/open-bugs/executables/stalled-adapter.sh`.

# JL4. A story puts an executable's stall at a line of Rust

Status: open

The adapter that starts an executable can be stalled too, apparently while a dependency decodes its configuration or a command. The story then names that dependency's line, which the executable never ran.
The stall only delays the boot or the command. No fix was tried.

**Test.** `tests/open-bugs/executables/stalled-adapter.sh`.

## What is left

Found in 0.4.0 by a reader of the project's journal of bugs and its manual.

- **Class:** Wrong answer
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** No
- **Left to try:** Stall no adapter of an executable
- **Evidence:** Read

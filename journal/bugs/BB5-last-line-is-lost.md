# BB5. What an executable has written without a line's end is lost if it is killed or the run ends, so a check on it passes

Status: fixed

A tester of the clients and connectors, a model, found it, from another tester's lead.

**Promise.** "Each line of the program's output or error is an event", and "The output is a pipe" (`docs/executables.md`). A pipe's reader gets those bytes however the writer ends.

**How it shows.** `last-line-is-lost.sh`. A C program writes "the table is corrupt" to its unbuffered error, with no newline, and waits. `never(printed("corrupt"))` passes if the node is then killed or crashed, or
just lives until the run ends.

**How often.** 16 of 16 runs.

**Control.** If `SIGTERM` ends the same process, the text is an event, and the check fails.

**Cause.** `Process::print` (`seedbed-exec/src/process.rs`) holds an unfinished line. Only an exit or a refusal calls `end_lines`.

Class: wrong pass, though a narrow one. The trigger is plain use, with a message that lacks its newline.

**Fix.** The simulator keeps the unfinished line, as a pipe would, and emits it when the process or the run ends. A window that closes earlier judges it as it stands. Emitting it whenever the program waits would have split a line that is written in parts, or shown it twice. An adapter of your own was left: [FX2](FX2-adapter-misses-the-last-line.md).

**Test.** `last_lines` in `examples/executables`. It failed before the fix. The tester's case was run again, and passes.

# AL14. Go 1.26's `io.Copy` from a TCP connection to a file or another connection is refused

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Wrong failure. **Trigger:** plain use: a relay, or a download to a file.
- **Promise:** Go 1.26 runs, and an executable "uses TCP as it does on Linux". `splice` just fails "as on a file system that lacks" it (disk.md).
- **Steps:** `copy-from-a-connection.sh`, with `GO` naming Go 1.26. Call `io.Copy(file, connection)`, or copy to another connection.
- **Expected:** five bytes are copied, as on Linux.
- **Got:** `no-escape`: "used an `fcntl` command that is not simulated (1031 …)".
- **How often:** 3 of 3.
- **Control:** a copy to a buffer passes. So does a relay that Go 1.19 has built.
- **Cause:** before it tries `splice`, Go asks for a larger pipe with `F_SETPIPE_SZ`. `seedbed-kernel/src/io.rs:199` refuses that. The page allows for refusals of "whatever the model lacks", but does not list this one.

**Fix.** `F_SETPIPE_SZ` is modelled. Go then finds that `splice` fails, and copies by itself.

**Test.** `a_pipe_of_another_size`. It failed before the fix. The tester's case was run again, and passes.

# AL4. A stripped Go 1.26 program with cgo sees the real processor

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Wrong answer. **Trigger:** plain use: cgo and `-ldflags='-s -w'`.
- **Promise:** `cpuid` is "simulated in each function that has … an entry in Go's table" (executables.md). One hash on any machine.
- **Steps:** `real-processor.sh`, with `GO` naming Go 1.26. The program prints the processor's name. Twelve builds differ only in the size of a C constructor.
- **Expected:** `seedbed's Haswell`.
- **Got:** the host's own name, in the log.
- **How often:** 10 of 12 builds, with Go 1.26.3.
- **Control:** all 12 are right with their symbols.
- **Cause:** Go 1.26 leaves the table's origin zero. `of_go` (`seedbed-image/src/traps.rs:99`) then takes the start of `.text`. With cgo, C code comes first, so every function is decoded from a wrong place.
- **Elsewhere:** I shifted that origin in copies of an HTTP server and packed them. 27 of 64 lost a trap in Go's runtime or standard library. The wrong ranges are also used beside symbols, so they could patch a byte inside another instruction. I saw no such patch.

**Fix.** The origin comes from the runtime's `moduledata`, and counts only if the table then ends where that says. The guess is gone. A stripped Go program whose table cannot be read, as one from before Go 1.18, is refused when it is packed.

**Test.** `the_functions_of_go_count_from_where_its_runtime_says`, which needs no Go. It was not run without the fix. The tester's case was run again, and passes.

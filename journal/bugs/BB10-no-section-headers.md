# BB10. An executable with no section headers sees the real processor

Status: fixed

A tester of the clients and connectors, a model, found it, from another tester's reading.

**Promise.** `cpuid` and its kin "are simulated in each function that has a symbol, unwinding information or an entry in Go's table" (`docs/executables.md`). The brief demands one hash on any machine.

**How it shows.** `no-section-headers.sh`. A C program prints the processor's name. Take the section headers out of its ELF header, as `sstrip` does. It keeps its unwinding information, which `PT_GNU_EH_FRAME` names.
It is packed and runs, and the host's own processor is named in the event log.

**How often.** 2 of 2 tries.

**Control.** The same stripped program with its section headers sees seedbed's processor.

**Cause.** `unwindable` (`seedbed-image/src/traps.rs`) finds `.eh_frame` only by its section, so no trap is set.

Class: broken promise, by a wrong answer. The trigger is plain use of an uncommon kind of file.

**Fix.** The unwinding information is also found through its segment, and Go's table through the loaded segments. A file with no sections and no known function, which has the bytes of such an instruction, is refused when it is packed.

**Test.** `a_program_without_section_headers_gets_its_traps_or_is_refused`. It failed before the fix. The tester's case was run again, and passes.

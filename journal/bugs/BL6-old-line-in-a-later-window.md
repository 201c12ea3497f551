# BL6. An unfinished line fails a never whose window opened after it was printed

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong failure.

**Promise.** A `never` judges only its window. executables.md does say that such a line becomes an event when the run ends, but a window that closes earlier goes by the time at which the line last grew, so the two disagree.

**How it showed.** A program prints `no peers yet... ` at 0 s and nothing more. `never(printed("no peers")).over(..)`, opened at 1 s, fails at the end of the run.

**Control.** With a newline it passes.

**Cause** (by reading). `UnfinishedLines::end` records the event at the present time, and ignores `line.time`.

**Fix.** The world remembers when the line behind such an event last grew, also at an exit and for an adapter, and every window goes by that time.

**Test.** `last_lines::an_unfinished_line_fails_the_windows_in_which_it_was_written_and_no_others` in `examples/executables`, which failed before the fix. The tester's case was run again, and is right.

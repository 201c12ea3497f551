# FX2. An adapter of your own does not hear an unfinished line if its node is killed or the run ends

Status: fixed

It is what is left of [BB5](BB5-last-line-is-lost.md), and was found by its fixer, a model. Class: wrong pass, though a narrow one.

**How it shows.** An adapter emits each line that `Executable::run` gives it. The program writes a complaint with no newline and waits, and a `never` on that passes.

**Cause.** The adapter is part of the node, and ran no more once that had ended.

**Fix.** The adapter alone gets a last turn, apart from the run, and its events are logged. A window that closed while the line was waiting still judges those. An adapter that panics at the torn line makes the run inconclusive, since neither a pass nor a failure would be true.

**Test.** `last_lines::an_unfinished_line_fails_the_windows_in_which_it_was_written_and_no_others` in `examples/executables`, which failed before the fix, as did `an_adapter_that_cannot_bear_a_torn_line_neither_passes_nor_fails`. The case was run again, and is right.

**Found since:** BT8.

# HH4. A `.seedbed-files` that was not UTF-8 stopped the command, with an error that did not name it

Status: fixed

**Found by** a tester of 0.5.0, a model, who left it as a lead. Class: small.

**How it showed.** "cannot write in out: stream did not contain valid UTF-8", at every later command.

**Cause.** The whole list was read as a string.

**Fix.** A damaged line names no file, and the others count. An error in reading the list names it.

**Test.** `out::a_damaged_line_in_the_list_of_files_loses_only_that_line`, which failed without the fix. The lead had no case of its own.

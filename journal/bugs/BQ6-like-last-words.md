# BQ6. Two assertions or fatal errors of a C program share an id if their last words are alike

Status: fixed

**Found by** a tester of executables, a model. Class: wrong pass.

**How it showed.** With `-Os`, listing `assert(length > 0)` excused `assert(length < 1280)`. So did two reasons on the standard output that were followed by one line on the standard error.

**Cause.** The last words left out every operator, everything that looked like a value, and the standard output.

**Fix.** They now hold both streams, the operators and the numbers of lines of source. What looks like a value is kept if the program's read-only data has that very text. A value that happens to be there splits a group, which is red and not green.
Two bugs that end with one stack and the same words still cannot be told apart, which is K22.

**Test.** `last_words_differ_by_all_that_is_the_programs_own_text_and_by_no_value` in `examples/executables`, which failed before the fix. The tester's case was run again, and is right.

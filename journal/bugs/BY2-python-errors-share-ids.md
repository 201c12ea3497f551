# BY2. Different errors of a Python program share an id, so listing one excuses the other

Status: fixed

**Found by** a tester of the fixes, a model. It is what BQ5 and BQ6 left. Class: wrong pass.

**How it showed.** Two uncaught exceptions had one id if an `atexit` handler slept and then printed. So had two messages that differed in `IPv4` and `IPv6`, or in the line after `node.py:`.

**Cause.** A sleep forgot the last words. Words with digits were looked for only in the interpreter, and `.py:` was not known to come before a line.

**Fix.** The last complaint before a sleep is kept until the thread looks for input. The image's scripts count as the program's text, apart from an interpreter's library. The cost is that an error of a thread which logs between sleeps has one id for each kind of line that can come before it.
A shutdown that looks for input, or complains between several sleeps, still ends with the same stack and words for every error. That is K22.

**Test.** `last_words_differ_by_all_that_is_the_programs_own_text_and_by_no_value` in `examples/executables`. Its rows for the sleep and the line failed before the fix, and that for the script was not run without it. The tester's case was run again, and is right.

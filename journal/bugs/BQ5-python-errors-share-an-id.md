# BQ5. Uncaught errors in two Python functions share an id, so listing one excuses the other

Status: fixed

**Found by** a tester of executables, a model. Class: wrong pass.

**How it showed.** Two functions each raise `KeyError` on a like line. With the first listed as known, a run that had only the second exited 0.

**Cause.** An interpreter has one stack for all errors, so the id rests on the last words. Python reads the source in the middle of its traceback, and any `read` counted as a look for input, which forgot the words so far.

**Fix.** Reading a file forgets nothing. The numbers of lines of source are kept too, so an edit above the error gives it a new id, and its list is red once.

**Test.** `last_words_differ_by_all_that_is_the_programs_own_text_and_by_no_value` in `examples/executables`, which failed before the fix. The tester's case was run again, and is right.

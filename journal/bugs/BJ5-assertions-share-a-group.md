# BJ5. Every failed `assert` or `abort` of an executable was one group with an unknown site

Status: fixed

**Found by** a tester, a model.

**How it showed.** Assertions in two functions of an unstripped C program had one id, so neither could be listed, and `--bisect` blamed one for the other.

**Cause.** The kernel refuses `SIGABRT`, and only a fault of the processor was given the site of its stack.

**Fix.** An abort has that site too. A compiler merges the calls of `abort` in a function, so the site also holds the words that the thread has written to the standard error since it last looked for input.
The cost is that one assertion can have several ids, if different lines are logged just before it.

**Test.** `an_abort_or_an_exit_has_the_id_of_its_stack_and_its_last_words`. It was not run without the fix. The tester's case was run again, and passes.

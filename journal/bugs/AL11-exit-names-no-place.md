# AL11. The message of an exit names no file and no function

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Broken promise. **Trigger:** plain use.
- **Promise:** "An exit fails `no-escape` … The message names the file and the function" (executables.md).
- **Steps:** `exit-names-no-place.sh`. `give_up` calls `exit(3)`.
- **Expected:** the file and a function.
- **Got:** only "exited the process (status 3)". For Node.js, the story also hides the line with the error.
- **How often:** 2 of 2.
- **Control:** a crash there names `give_up`.
- **Cause:** `end_process` (`seedbed-exec/src/threads.rs:394`) does not call `last_words`. AA4 is about the group of such an exit.

**Fix.** An exit or a refusal names the innermost frame outside the C library. For an interpreter that is a function of the interpreter, and `seedbed log` has what it printed.

**Test.** `each_escape_is_named`. It failed before the fix. The tester's case was run again, and passes.

**The rest** was FR7.

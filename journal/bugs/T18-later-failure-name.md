# T18. Later failures of `run.0` and `run.1` shared a file

Status: fixed

**Found by** a tester of the clients.

**How it showed.** Both fetches wrote `run.failure2.seedbed`.

**Cause.** Whatever followed the last dot was taken for the extension.

**Fix.** Only `.seedbed` is replaced. It costs nothing.

**Test.** `a_later_failure_keeps_all_of_the_name_that_the_user_chose`.

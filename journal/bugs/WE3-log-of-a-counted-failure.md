# WE3. `log --shrunk` printed the original log of a counted failure

Status: fixed

Its marks then numbered other decisions than `replay --shrunk --without` takes. It now shrinks the failure first, as the other commands do.
The story of a counted failure also claimed that two schedules had been verified, and now says that one was recorded.

**Test.** `a_run_with_known_failures_only_is_executed_once_and_its_files_serve_every_command`.

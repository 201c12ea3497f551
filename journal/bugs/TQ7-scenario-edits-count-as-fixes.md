# TQ7. A new default, or a check that was moved or removed, counted as a fix

Status: fixed

**Found by** a tester of adapted replays.

**How it showed.** The node was left alone. A parameter's default went from 20 to 8, or a window now opened after the failure's time, or was gone. `--adapt` passed, and the kept regression was green.

**Cause.** A file had only the parameters that were set, and only the end of a check was compared.

**Fix.** An artifact keeps the defaults that its run used. If some have changed, the schedule is also run with the former ones, and is stale if it fails then. Simply using the former ones was rejected: defaults also turn new code on, and a kept regression must try that. TI6 had
rejected storing them because a new default may be the fix. Such a fix is now stale, unless `--set` names the value; `compare` is not affected.

A schedule is also stale if its window or wait is missing at the failure's time while the nodes do what they did: the transcripts agree, or the event that violated a window comes again. A missing check alone is not enough, since a fix may skip the branch that has it, and a renamed check must not make every fixed
regression red. Files of earlier releases have neither defaults nor a transcript. A plain `check` ([TW5](TW5-check-in-a-branch.md)) or a monitor that was removed is in [TO2](TO2-shortened-before-a-wait.md).

**Test.** `edits::a_new_default_confirms_no_fix_while_the_former_one_fails` and `edits::a_window_that_now_opens_after_the_failure_confirms_no_fix`. Both fail with the command of a4b9cde2.

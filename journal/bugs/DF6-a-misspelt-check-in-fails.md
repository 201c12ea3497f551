# DF6. A misspelt check in `fails` is told to add seeds

Status: open

**Found by** a tester, a model. Class: a smaller promise.

**Cause.** The objection has one remedy.

**Left to try.** Name the checks that did fail. No fix has been tried.

**Case.** `tests/open-bugs/expect DF6`

# WB6. A scenario's calls after the 50,000th are only counted

Status: open

**How it shows.** A scenario polls 60,000 times, and then opens a window. If a parameter shortens that window, `--adapt` passes with the bug untouched.

**Cause.** An attempt reports at most `Script::CALLS_MAX` calls. To digest the rest itself, it would have to be told how many the failure had made.

**Case.** `tests/open-bugs/verdicts/many-calls.sh`.

# AA17. An executable's deadlocks and leaks are seen by no check

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong pass
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** No
- **Left to try:** Flag a process whose threads all wait for good
- **Evidence:** Read

No fix has been tried yet.

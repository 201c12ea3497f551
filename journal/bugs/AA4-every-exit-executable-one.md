# AA4. Every exit of an executable is one group with an unknown site. No list hides one, but none can be listed

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong answer
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** No
- **Left to try:** Put the status and last words in the cause
- **Evidence:** Run by hand. It is no wrong pass

No fix has been tried yet.

# AA35. Correct threads that wake each other and wait with timeouts fail after 10 s. A bounded spin is charged 16 times its real time, or far more

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong failure
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No
- **Left to try:** Count a timeout that expires as a wait
- **Evidence:** Read

No fix has been tried yet.

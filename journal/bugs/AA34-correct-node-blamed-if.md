# AA34. A correct node is blamed if it reads a batch under a rate limit, or checks a handshake on a thread that sleeps

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong failure
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No
- **Left to try:** Count reads, not arrivals
- **Evidence:** Read

No fix has been tried yet.

# AA39. A late page draws no earlier impairment, and a node can tell that it is overheard. The estimate of time left was 20 s for 270

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong answer
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** No
- **Left to try:** Carry them over; weigh by cost
- **Evidence:** Read

No fix has been tried yet.

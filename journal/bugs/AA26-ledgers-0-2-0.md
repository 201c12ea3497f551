# AA26. Ledgers that 0.2.0 made differ stay different

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong answer
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No
- **Left to try:** Compare digests of the state
- **Evidence:** Read

No fix has been tried yet.

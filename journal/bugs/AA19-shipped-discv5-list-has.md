# AA19. The shipped `discv5` list has wide ids, which hide any new bug of that check behind another failure or a stall

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong pass
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** Partly
- **Left to try:** Narrow phrases for those four
- **Evidence:** Read

No fix has been tried yet.

# AA31. Corners: no status from a hung file system, one hung file holds a snapshot, `accept_loss` on a retired one does nothing, and a non-build outlives its command

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Hang
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No
- **Left to try:** A limit for each
- **Evidence:** Read

No fix has been tried yet.

# AA38. Untouched memory counts against the limit, and a failing run may take twice it. A local sweep gives up on a slow disk. Low disks repeat large runs without end

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** No answer
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No
- **Left to try:** Count touched pages; hold such runs back
- **Evidence:** Read

No fix has been tried yet.

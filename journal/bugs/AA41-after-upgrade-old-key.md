# AA41. After an upgrade, an old `--key` is refused and a worker of 0.2.0 never drains

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Broken promise
- **Trigger:** Rare
- **Fix tried, or shown impossible:** Fixed, then deleted
- **Left to try:** Say so in the manual
- **Evidence:** Read

No fix has been tried yet.

# AA37. A true fix that ends a poll or skips a branch is stale. `--bisect` skips past a renamed site, and can blame a like failure

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong failure
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** Tried twice
- **Left to try:** Store the old table of sites
- **Evidence:** Read

No fix has been tried yet.

# AA36. A library's function is taken for a helper of that name. A `Debug` that shows a capacity is refused

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong failure
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No
- **Left to try:** Resolve the path's first part
- **Evidence:** Read

No fix has been tried yet.

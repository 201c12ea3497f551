# AA36. A library's function is taken for a helper of that name. A `Debug` that shows a capacity is refused

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong failure
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No
- **Left to try:** Resolve the path's first part
- **Evidence:** Read

No fix was built. A path's first part would have to be told from a macro's argument and from a local import, and a wrong guess there would drop a demand. The report prints the option that waives the extra one.

A `Debug` that shows a capacity gives the same two texts as a struct with a skipped field `capacity`, which must be refused. So that half has no fix but to leave the capacity out of `Debug`.

# AA11. A check reads a skipped field's default if `Debug` hides the field, or only its order differs

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong pass
- **Trigger:** Rare
- **Fix tried, or shown impossible:** Partly
- **Left to try:** Compare by `PartialEq` where there is one
- **Evidence:** Read

No fix was built, and none is known that keeps correct programs. A field that serde skips and `Debug` hides shows only in memory, where it [cannot be told from padding](ES1-config-without-debug.md), and nothing shows whether a check reads it.
The manual offers leaving a field out of `Debug` as the way to carry a cache or a handle, and a derived `PartialEq` would refuse those. Comparing in order would refuse a skipped `HashMap` that its type fills again.

`tests/open-bugs/scenarios/hidden-field.sh` shows it.

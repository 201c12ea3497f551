# AA23. A scenario does less than it says: a declared pause swallows a command, a list that equals the default loses four faults, or an old address is only compared

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong pass
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No
- **Left to try:** Fail `checks-complete`; note that a list was given
- **Evidence:** Read

No fix has been tried yet.

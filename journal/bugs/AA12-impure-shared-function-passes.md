# AA12. An impure shared function passes unless a sample meets it. A long pass is never wholly repeated without sharing

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong pass
- **Trigger:** Rare
- **Fix tried, or shown impossible:** Sampling is by design
- **Left to try:** Repeat one whole run of each table unshared
- **Evidence:** Read

No fix has been tried yet.

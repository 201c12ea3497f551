# AA18. The stock checks miss a claimed success, an ignored first request, a wrong ban of a stranger, a slow or early leak, and an old own record after a stall. Surviving mutants were not run again

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong pass
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** Partly
- **Left to try:** A mutant for each, then a rule
- **Evidence:** Read

No fix has been tried yet.

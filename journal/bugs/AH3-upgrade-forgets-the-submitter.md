# AH3. A night with known failures that is open across the upgrade gives 106 to its own key

Status: open

Found in 0.4.0 by a tester of the operator's tools. Its class is model-labelled.

- **Class:** wrong failure.
- **Promise:** "Open sweeps go on where they were" (operations). "`wait` executes the build of a sweep that its own key submitted" (changelog).
- **Trigger:** plain use. An upgrade, with an open sweep that has known failures.
- **Steps:** `upgrade-forgets-the-submitter.py`. It uses `--audit 0`, so the changelog's note on audits does not apply.
- **Expected:** `wait` exits 0.
- **Got:** 106, with `another key submitted the build`. The cluster has only one submitter's key. A sweep of 0.2.0 gets the same message.
- **How often:** 2 of 2.
- **Control:** the same suite and build give 0 under 0.3.0, and when submitted after the upgrade.
- **Cause:** format 3 stored no submitter, and `seedbed-cli/src/fleet/follow.rs:141` takes none for another's. The new workers only count known failures, so the sweep needs polishing.
  From reading, a restore does the same to every such sweep, since all keys are new. The manual's section on restoring does not say so.

No fix has been tried yet.

# T14. A misspelt scenario in `[[known]]` was never named

Status: fixed

**Found by** a tester of the clients.

**How it showed.** The sweep ran, and advised removing the entry.

**Cause.** Only the names in `[[runs]]` were checked.

**Fix.** It is shown on its line before anything runs. A suite that lists a scenario which its build lacks is now refused.

**Test.** `a_bad_entry_is_shown_on_its_line`.

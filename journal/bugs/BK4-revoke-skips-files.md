# BK4. Revoking a coordinator's key skipped renamed and copied files

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**How it showed.** The command said that each file in the directory had the line, and a renamed one did not.

**Cause.** It took the names from `authority.toml`.

**Fix.** It lists the directory. A `.toml` file that may be the cluster's and cannot be read is an error, before anything is changed.

**Test.** `a_coordinators_key_is_revoked_in_files_of_any_name`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now, without its control.

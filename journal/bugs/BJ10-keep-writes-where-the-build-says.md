# BJ10. `keep` wrote outside the project, at a path that a build named

Status: fixed

**Found by** a tester of the clients, a model.

**How it showed.** An untrusted build gave its target as `../../outside`.

**Cause.** The build's word was joined to the folder's path.

**Fix.** `keep` refuses what is no crate's name. It costs nothing.

**Test.** `nothing_is_kept_for_a_target_whose_name_is_a_path`, which was not run without the fix. The tester's script was.

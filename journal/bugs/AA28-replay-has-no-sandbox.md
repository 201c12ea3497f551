# AA28. `replay`, `log` and `compare` execute a build that another key submitted with no sandbox

Status: fixed

**Found by** a reading of the manual, and run by a tester of suspected holes.

**How it showed.** A submitted build created a file as it started. Workers and another key's `wait` did not let it. That reader's next command did.

**Cause.** Only a worker gave the runner a sandbox.

**Fix.** `wait` and `fetch` mark another key's build before they write it, and a copy keeps the mark. The runner starts a marked build in the worker's sandbox, which needs Landlock. `debug` refuses it.
Confining every kept build was rejected, since nobody could then replay their own failures without Landlock. A directory that a stranger made is [EV1](EV1-strangers-directory-has-no-sandbox.md).

**Test.** `follow::a_build_that_another_key_submitted_starts_only_in_a_sandbox`.

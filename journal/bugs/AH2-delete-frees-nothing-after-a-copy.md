# AH2. After a restore or a replacement, `delete` gives none of a build's space back

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** Deleting 2 of 14 builds freed 48 MiB on an untouched coordinator, and nothing on a replaced or a restored one.

**Cause.** A copy mixes all builds in each file, and the engine rewrote a file only once a quarter of it was dead.

**Fix.** That of [AI5](AI5-delete-frees-nothing.md).

**Test.** That of AI5, which also deletes one build in eight.

# BM3. A revocation with a damaged signature is accepted in silence, and no worker or client learns it

Status: fixed

**Found by** a tester of the fixes to the fleet, a model. Class: small.

**Promise.** operations.md: "Copy the line to the other coordinators. It is signed, so they pass it on to each other and to every worker and client that calls them."

**How it showed.** The line loses its last two hex digits on the way to the two other coordinators. They take it without a word on the signature, and `cluster status` lists the key as revoked at a coordinator with such a line. A client with its old file accepts the holder in 60 calls of 60, although it reaches both others. So the operator is shown a revocation that is not passed on.

**Control.** With the whole line the client learns it.

**Cause.** `Directory::new` and `reload` never call `is_signed_by` on a file's own revocations, and `hear_revocations` drops a bad one without a log line. By reading, `reload` also replaces a good signature that was heard with the file's bad one.

**Fix.** A file's own revocations are checked too. A process does not start with a damaged one, and a running one ignores the edit and says why, so no status lists the key.

**Test.** `a_revocation_that_was_damaged_on_its_way_into_a_file_is_refused`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.

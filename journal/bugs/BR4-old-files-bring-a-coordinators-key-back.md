# BR4. A coordinator's revoked key was not stored, so older files brought it back

Status: fixed

**Found by** a tester of the fleet, a model.

**How it showed.** All three refused the key, and then restarted with their files from before. Its holder followed and voted again.

**Cause.** Only the keys of workers and submitters were stored.

**Fix.** The log also stores the signed revocations, and a coordinator recalls them before it rejoins.

**Test.** `no_old_file_brings_a_coordinators_revoked_key_back`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.

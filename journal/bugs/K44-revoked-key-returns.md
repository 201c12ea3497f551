# K44: A revoked key works again once a coordinator restarts with an old file

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** The key was served whenever the coordinator with the old file led.

**Cause.** Each coordinator knew only its own file's list.

**Fix.** Coordinators pass their lists on in surveys and roll calls, and each stores its own. A coordinator so has them before it
can lead. A revocation can no longer be undone by editing the files; issue a new key. A coordinator's key is never refused in this
way, since one coordinator could then shut out the others for good.

A coordinator's key still cannot be revoked, and no certificate expires. A backup and a restore replace every key, as the manual
says.

**Test.** `a_key_that_one_file_has_revoked_stays_revoked_everywhere_whatever_the_files_say_later`.

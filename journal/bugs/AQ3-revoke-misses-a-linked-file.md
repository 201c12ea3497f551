# AQ3. `cluster revoke` replaces a file that is a link, and the key goes on working

Status: fixed

**Found by** a tester of suspected losses in the fleet.

**How it showed.** The coordinators ran on the targets of three links. `revoke` exited 0 and made the links files. The key still
worked 15 s later.

**Cause.** The new file was renamed over the link. `issue` did the same to `authority.toml`.

**Fix.** The link's target is replaced. A file with a hard link is refused before anything changes, since its other name would keep
the old text. A group that could read the old file can read the new one, or a coordinator that runs as another user would miss the
edit too.

**Test.** `a_revocation_reaches_the_file_behind_a_link_or_is_refused`, which failed before.

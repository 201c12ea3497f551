# AH5. A replacement that starts right after the edit is told that it has been replaced, and exits

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** The files were given a new address while the old process ran. The new one exited 1, and the old one ran on.

**Cause.** A peer that had not read its file again still reached the old process, and its answer was final.

**Fix.** A process that has never rejoined keeps asking for its first 5 s. It is still refused, and cannot vote, until its peers
reach it.

**Test.** `a_replacement_waits_for_its_peers_to_read_its_address`, which failed before.

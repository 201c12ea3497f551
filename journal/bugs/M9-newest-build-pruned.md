# M9. A passing run deleted the build of the latest failure

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** A failure of the oldest of 20 kept builds, followed by one passing run, could not be replayed.

**Cause.** A build that was kept already did not become the newest, and pruning made room for a build that was not kept.

**Fix.** That of [K39](K39-builds-outlive-artifacts.md). A command that kept no build prunes nothing.

**Test.** `no_build_is_pruned_while_an_artifact_needs_it_or_while_it_is_being_copied`.

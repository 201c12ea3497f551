# K39. An artifact lost its build after 20 later ones

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** After failing runs of 21 builds, `replay` of the first artifact exited 2.

**Cause.** Pruning kept the newest 20, whatever needed the others.

**Fix.** It reads the files beside the builds, and removes only a build that none of them names. A file that it cannot read stops it. The cost is
disk: `target/seedbed/` grows by a build for each failing edit, until its artifacts are deleted.

**Test.** `no_build_is_pruned_while_an_artifact_needs_it_or_while_it_is_being_copied`.

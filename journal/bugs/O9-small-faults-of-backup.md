# O9: Small faults of `backup`, `restore` and `issue`

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** An interrupted backup or restore left hidden files, with keys. A restore into a mount point or through a link
failed at its end. `issue` took another cluster's `authority.toml`.

**Cause.** Neither command handled a signal, a restore renamed its result over the target, and the authority's key was never
compared with its certificate.

**Fix.** Both commands remove what they have written on Ctrl-C or SIGTERM. A directory that exists is filled and not replaced,
data first, which also mends a restore into the working directory. `issue` compares the key. What SIGKILL leaves is removed by the
next such command.

**Test.** `a_restore_goes_through_a_link_and_leaves_nothing_if_it_is_stopped` and
`a_restored_cluster_keeps_the_sweeps_that_the_old_one_would_have_kept`. No test sends the signals.

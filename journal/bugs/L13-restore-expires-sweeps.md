# L13: A restored cluster deletes sweeps that the old one kept

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** A backup with 1,010 sweeps was restored, and had 1,000 as soon as there was a leader.

**Cause.** A restore wrote the default settings.

**Fix.** The ledger stores its leader's `keep_sweeps` and `keep_days`, so a backup has them, and a restore writes them into each
file and says so. Fitting the settings to the backup's contents would only have put the loss off until the next sweep. An older
backup lacks them, so each default that it has outgrown is lifted, and the command says that too.

**Test.** `a_restored_cluster_keeps_the_sweeps_that_the_old_one_would_have_kept` and
`an_older_backup_lifts_each_default_that_it_has_outgrown`.

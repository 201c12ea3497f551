# L18: Another cluster's file and a damaged backup exit 1

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** A script could not tell either from an outage.

**Cause.** Neither error was counted as bad input.

**Fix.** Both exit 2. So do `cluster status` and `cluster backup` with a refused file, and a restore into a directory that is not
empty.

**Test.** `a_damaged_backup_is_refused_and_leaves_nothing_behind` and
`another_cluster_refuses_a_file_but_a_proxys_error_page_and_another_release_do_not` check the kinds of error. No test checks the
status itself.

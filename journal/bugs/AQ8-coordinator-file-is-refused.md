# AQ8. `cluster status` and `cluster backup` refuse a coordinator's certificate

Status: fixed

**Found by** a tester of suspected losses in the fleet.

**How it showed.** Both exited 2 with `coordinator-1.toml`, which the manual allows.

**Cause.** Both loaded the file as a submitter's.

**Fix.** They take either.

**Test.** `a_coordinators_file_gets_the_status_even_if_it_does_not_reach_the_leader`.

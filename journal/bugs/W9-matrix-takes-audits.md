# W9: A matrix takes the audits that are promised to later tables

Status: fixed

**Found by** a tester of dispatch and workers.

**How it showed.** After a matrix of 100 cells, a table of two runs that never repeat their logs was green in 8 of 10 sweeps.

**Cause.** The limit of 100 counted series, of which each cell and each listed seed is one. So did the number of the table in an
error.

**Fix.** A suite knows each table's runs. The first two of each table are audited, besides those of each series as before, so a
sweep has up to 200 more audits.

**Test.** `a_table_is_a_table_however_many_series_it_has` and
`the_runs_that_a_submitter_names_are_audited_with_each_series_first`.

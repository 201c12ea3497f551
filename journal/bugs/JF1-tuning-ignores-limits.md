# JF1. Tuning ignored a table's limits

Status: fixed

**Found by** reading. Every run was trained on within the usual memory and 120 s. A table that needed more added few counts or none, so its runs gained less. No verdict was affected.

**Fix.** A table's limits hold where they are higher. Runs that may take more memory than usual are trained on one at a time. `--memory-limit` and `--wall-limit` still do not change the build.

**Test.** `a_table_raises_the_limits_of_its_own_samples`.

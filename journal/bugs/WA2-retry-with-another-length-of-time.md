# WA2: A retry with the same key and another `--for` is refused

Status: fixed

**How it showed.** A job that passes the time left until morning exited 2 when it was retried, with "another build or suite". The first submission's options should stand.

**Cause.** The ledger compared the time limits, and the plain tables, which only a submission with a time limit has.

**Fix.** It compares only the tables that say something of their own.

**Test.** `a_retried_submission_may_have_another_time_limit_but_no_other_tables`.

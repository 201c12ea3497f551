# W10: `--key` accepts a suite with another list of known failures

Status: fixed

**Found by** a tester of dispatch and workers.

**How it showed.** A suite lost its `[[known]]` table and was swept again under the same key. It exited 0, by the old list.

**Cause.** A repeated `Submit` compared only the build and the plan.

**Fix.** It compares the known failures too, and so all that a suite puts in a sweep. Options such as `--audit` are no part of the
suite, and the first submission's still stand.

**Test.** `a_submission_with_other_known_failures_is_no_repeat`.

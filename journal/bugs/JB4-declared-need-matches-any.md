# JB4. A bug that needs no restart is taken for a stored one that needs a declared restart

Status: fixed

**How it shows.** Two bugs fail one of a scenario's own checks in the same words, and only the stored one needs the restart that the scenario declares. `--bisect` calls code bad that has only the other.

**Cause.** A declared fault stays in a found schedule, and nothing asks whether its failure could do without it. Near the stored schedule, the same words are enough.

**Fix.** A failure that is found near the schedule is shrunk, which is how any failure gets its group. If it then needs no fault, it is a lookalike, as in [RC5](RC5-like-panic-at-another-site.md). The shrinker keeps a fault that a missed wait may be waiting for, so such a failure stays in its group.

Two cases are as before: a failure in the same words under the stored schedule itself counts, and so does one of an exhaustive test.

**What failed.** Replaying the found schedule without the declared fault, in `same_group`. The case still failed. It is unsafe too: a missed wait may be a wait for the declared fault itself, so the stored bug would fail in the same words without it, and be taken for another. An artifact does not say whether its need was tried or assumed.

**Test.** `a_failure_that_needs_no_declared_restart_may_not_be_the_stored_one`.

# DJ5. After a restore, the report misjudges the last good build

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** `wait` on a restored sweep said that the last good build does not fail an example that it had never tried. No change had an example.

**Cause.** A restored sweep has no submitter. Polishing then uses a sandbox, but twins refused to execute the builds, and the report took that for a pass.

**Fix.** Both follow one rule, and the builds are not marked as trusted. Since [DM5](DM5-in-the-old-build-is-wrong-both-ways.md), the report says nothing of an example that was not tried.

**Test.** `a_restored_sweep_tries_its_twins_builds_in_a_sandbox`.

**Cost.** None.

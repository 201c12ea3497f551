# W8. Audits ignored `sharing = false`

Status: fixed

**Found by** a tester of dispatch and workers.

**How it showed.** A sweep with the setting exited 107 or 106 where `run` exited 0.

**Cause.** An audit repeats the trace's run, which lacked the setting.

**Fix.** That of [T6](T6-artifact-needs-sharing-off.md).

**Test.** `a_run_without_sharing_is_replayed_and_audited_without_it`.

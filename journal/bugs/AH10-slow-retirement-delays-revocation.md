# AH10. A long `retire_seconds` keeps a revocation from spreading

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** With a day for that setting, only one of three coordinators refused a key after 45 s.

**Cause.** Revocations travel with the roll call, which came every fortieth of that time.

**Fix.** The roll is called at least twice a second. The times to retire and to undo a recall are as before.

**Test.** `a_long_time_to_retirement_does_not_delay_a_revocation`, which failed before.

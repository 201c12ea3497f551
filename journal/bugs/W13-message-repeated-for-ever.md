# W13: A client repeats a message of over 64 MiB for ever

Status: fixed

**Found by** a tester of dispatch and workers.

**How it showed.** A suite with 10,000 cells and a long parameter hung `sweep`, or took gigabytes. Seventy sweeps with long known
lists hung `sweeps`.

**Cause.** A message that was too large ended the session, which looked like a lost leader.

**Fix.** A submission is measured before it is sent, and the list of sweeps comes in pages. A suite whose parameters would be
copied to over 64 MiB is refused as it is read.

**Test.** `a_suite_that_no_message_could_hold_is_refused_at_once`, `more_sweeps_than_a_message_holds_are_all_listed` and
`a_long_parameter_is_not_copied_without_limit`.

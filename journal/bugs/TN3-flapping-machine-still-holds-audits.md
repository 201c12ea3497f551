# TN3: A machine whose worker kept dying still held an audit for ever

Status: fixed

**Found by** a tester of the latest fixes.

**How it showed.** One of two machines lived for 2 s and was down for 1 s. If it came back under a new host name each time, or had too little memory for the run, an audit was
still pending after 90 s and 30 deaths.

**Cause.** Each loss renewed the wait of 5 s. TK2's fix lifted that only once one machine had been lost three times with the job. New names never reach three, and a machine
that is never given the job never counts.

**Fix.** TN2's limit on an audit's whole wait covers this wait too.

If each short-lived machine has a new name and joins before the last is lost, another machine is always present. The audit
then never waits, which is [TT4](TT4-rolling-machines-hold-an-audit.md).

**Test.** `an_audit_waits_about_a_minute_for_machines_that_come_and_go`, with both cases.
The tester's two scripts now end after 82 s each, with a build of 0.2.0.
The new test fails without the fix.

# AG1. With a list of known failures, a new failure is forgotten if its attempt is overtaken or lost

Status: fixed

**Found by** the tester who checked clients' records. A tester of suspected losses found a third form.

**How it showed.** A node panicked in a run's first millisecond. A second copy passed elsewhere, or the worker or two attempts in a row were killed. The sweep exited 0.

**Cause.** With a list a run goes to its end at once. The attempt sent each failure as it happened, but the fork server held small messages back, and the runner only collected them until the attempt ended.

**Fix.** The build sends each failure with the hash of the log so far, and the runner raises the alarm on reading it. One type, `Alarms`, does that for runs and searches.
The same mistake was in the attempt that goes on without a list, in an audit of a run with known failures, and in a local repeat. All now listen.
A try is also compared with its own earlier alarms.

Each later failure is now an alarm of its own, so a run with several costs a worker that many writes. A build of 0.4.0 cannot send the hash, so it stops at its first failure first,
as a run without a list does, and that failure is always shrunk.

**Test.** `known::alarms`. The one for audits uses a new function, so it was not run without the fix.

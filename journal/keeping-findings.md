# Who keeps a finding, and until when

Six bugs had one root (F8, G3, G4, G5, G7 and O11). A worker's reports were kept until a quorum had them, but everything else that can
turn a sweep red had a shortcut. Alarms lived as long as their jobs. Early results and unfinished audits lived in the leader's memory.
A report of an unknown sweep was confirmed on one coordinator's word.

There are now two rules.

1. A worker forgets an alarm or a report only when it is confirmed. A cancellation stops work, and withdraws nothing.
2. A leader confirms only what a quorum has answered.

| What | The worker keeps it | The command that confirms it |
| --- | --- | --- |
| An alarm, or an audit's other log | In memory and on disk | `Alarm` |
| A verdict, even of a cancelled attempt | In memory | `Save` |
| An early audit's result | In memory | `EarlyAudit` |
| An unfinished run or audit | In memory | `Unfinished` |
| Any report of a sweep that the leader does not know | In memory | `Probe` |

Reports are not written to the worker's disk. That would cost a sync for each run, and a lost report costs only a rerun, since whatever it
was known to contradict has an alarm.

Storing early results made the leader simpler. It keeps none in memory, and one function, `pursue_audit`, reads from the ledger what an audit
needs next: after a verdict, after an early result, and when a term begins.

A finding can arrive after its sweep has ended and its client has exited 0. It is stored, and `verdicts`, `wait` and `sweeps` show it. Waiting
for every worker that might hold one would let one dead machine hold up every sweep.

The mutants `no-parking` and `ignored-lease` put back two hangs that needed a worker to hold an early result until its run ended. No worker
does that now, so `forgotten-alarm` and `hasty-drain` have taken their places.

## Which tests were seen to fail

Sixteen fixes in the dispatcher, the leader and the worker were undone together in one build. Each of their unit tests failed, and the seeded
histories reported both new mutants, each by its own message. The tests of U7 and U11 failed against the last release's command. The other
tests with real processes, the service tests and that of TC2 were not run without their fixes. The testers' cases, which had shown those bugs,
were run again instead. The two old mutants were not tried on the new code.

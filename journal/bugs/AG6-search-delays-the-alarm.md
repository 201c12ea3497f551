# AG6. An exhaustive search forgets a failure if it then reaches its time limit or loses its worker

Status: fixed

**Found by** the tester who checked clients' records.

**How it showed.** An attempt panicked at once and then ran out of time. The next try passed on another worker, and the sweep exited 0.

**Cause.** A search raised its alarms only after a whole batch had finished, and an error returned before that.

**Fix.** As for [AG1](AG1-list-delays-the-alarm.md), each failure is raised as the build sends it. A worker gives a search one core.
With several, as under `seedbed run`, failures are raised in the order of their attempts when the batch ends, however it ends. No other process could take that search over.

**Test.** `known::alarms::a_search_delays_no_alarm`.

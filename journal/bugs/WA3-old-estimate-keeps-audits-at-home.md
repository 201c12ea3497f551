# WA3: An earlier build's memory makes a correct sweep inconclusive

Status: fixed

**How it showed.** Of two machines, one had 512 MiB. After a build that needed 600 MiB, a sweep of one that needed a few exited 106, since its audits had matched only on their own machine.

**Cause.** Fitting the estimate counted for more than being away from the author, and estimates come from earlier sweeps.

**Fix.** Whether a worker is large enough for an audit is judged by the memory in its run's verdict. Always preferring another machine was tried first,
but that also sends an audit to a machine that is really too small.

**Test.** `an_earlier_builds_memory_keeps_no_audit_from_the_only_other_machine`.

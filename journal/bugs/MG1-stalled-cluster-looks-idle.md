# MG1. A cluster without a majority looked idle and well

Status: fixed

**Found by** a tester of the fleet, a model.

**How it showed.** With 2,000 runs open and two of three coordinators dead, `seedbed_jobs_open` read 0, so an autoscaler would have removed the fleet. `/health` said OK.

**Cause.** Gauges were stored values, which a term set to 0 when it ended. The exporter's own listener answered `/health` without asking anyone. The same 0 stood for "unknown" in the term and the applied entries of a coordinator
that was rejoining, in the size of a disk that hung, and in the quantiles of a summary with no recent sample. `cluster status --json` said that nobody was retired when no leader had answered.

**Fix.** Each answer is made from the coordinator's status when it is asked for. What it does not know is left out of the metrics. Giving null for it in `cluster status --json` was undone: that stopped the fault test, as it would any typed reader. There `rejoined` says whether the numbers count. `/health` gives 503 unless it leads and saves, or hears a leader.

**Test.** `a_cluster_without_a_majority_looks_neither_idle_nor_well`.

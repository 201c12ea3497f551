# XE1: Small sweeps delete a night that is a minute old

Status: fixed

**Found by** a measurement of the fleet's limits.

**How it showed.** With the default settings, a night ended and then 1,100 sweeps of two runs did. The night's verdicts were gone.

**Cause.** `keep_sweeps` kept the 1,000 sweeps that had ended last, whatever their age or size.

**Fix.** Only age expires a sweep, unless an operator sets `max_ended_sweeps`. See [retention](../retention.md).

**Test.** `no_number_of_sweeps_expires_one_of_a_released_cluster_or_its_backup` starts from the files, data and backup that 0.3.0 wrote.

# ZF2. Large runs cost nothing, and could overfill a worker

Status: fixed

**Found by** sweeping 5,000 nodes, which need 3.2 GiB.

**How it showed.** The run was `inconclusive` after 300 core-seconds, which were reported as zero. With a higher limit, a worker would start one in every slot.

**Cause.** An unfinished attempt's report had no usage. A run of unknown cost was taken to need 256 MiB, and a larger relative of a known one at most four times as much as that.

**Fix.** The report has the usage, the ledger lists it, and the verdict sums it. An unknown run is taken to need its limit, a guess grows up to the limit, and a table's own limit is set aside whole.

**Tests.** `each_table_has_its_own_limits_and_unfinished_attempts_have_their_cost`, `runs_of_unknown_size_do_not_overfill_a_worker`.

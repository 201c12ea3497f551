# RD4. With shared records, a crash leaves about 400 bytes behind for each record that the node held

Status: fixed

**How it shows.** A node that holds a thousand new records at each of 80 crashes needs more than 24 MiB, and passes without the crashes. It takes many thousands of distinct records to matter.

**Cause.** A node's clone counts in the `Bytes` of the simulator's original, and a crash drops nothing. So the values outlast the original.

**Fix.** Since [AK2](AK2-record-values.md)'s fix no record is shared, so a crash frees them all. The first case now passes. What grows with a run's length is [K21](K21-memory-grows.md).

**Test.** `a_decoded_record_is_the_nodes_own`, which is AK2's, and `a_crash_frees_the_records_that_its_node_held`, which is the first case with the same records, crashes and limit.

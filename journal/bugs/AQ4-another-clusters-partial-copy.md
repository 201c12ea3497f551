# AQ4. A coordinator deletes a partial copy of another cluster's data

Status: fixed

**Found by** a tester of suspected losses in the fleet.

**How it showed.** Started on another cluster's data that lacked its log or its state, a coordinator called it damaged, copied a
peer, and removed it.

**Cause.** Damage was looked for before the owner, and only the log named the owner.

**Fix.** The log and each state now have a file `owner`, which is read before anything is opened. The log's own record is read
before the state is. Data is removed only if it says that it is this cluster's. What says nothing, as a state of 0.4.0 without its
log, is moved to `unidentified-*` with a warning, and takes space until an operator removes it.

**Test.** `a_partial_copy_of_another_clusters_data_is_refused_and_left_alone` and
`a_partial_copy_from_an_earlier_release_is_refused_if_its_log_tells_and_otherwise_kept`. Both failed before.

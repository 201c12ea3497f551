# AM7. A wide id excuses a failure that stands alone when there is no list

Status: fixed

**Found by** a tester of the clients.

**How it showed.** A run of the reference node had two failures that stood alone. With the first listed, and the check's wide id, the second became a follower and the run was green.

**Cause.** The list chose how hard each failure was shrunk. One that a wide id might cover got the weakest attempt to free it, so listing the id made its own condition true.

**Fix.** The effort depends only on the failure's place in its run. A counted failure is shrunk later by the same function. Polishing keeps a failure in its group.
[The design's entry](../counting-known-failures.md#the-list-changes-no-failure) has the cost.

**Test.** `groups::a_list_of_known_failures_changes_no_shrunk_schedule`, in the reference node's package.

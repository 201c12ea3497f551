# F1: A low disk on the leader stops every sweep, in silence

Status: fixed

**Found by** the tester who checked clients' records, and a tester of the operator's tools.

**How it showed.** Six runs had files of 300 KB and the leader's disk was low. Another sweep saved none of its 300 small verdicts,
and nothing mentioned the disk.

**Cause.** A write that held any chunk was refused whole, and repeated for ever with the small verdicts in it.

**Fix.** A leader with too little room for files hands over to a follower that has room. If none has, a large result is refused
with a warning, the rest of its write is saved, and its run is repeated later. The status and a metric show a low disk.

Giving chunks a queue of their own would not have been enough. A result that waits holds its worker's window and the leader's
memory for reports, so the small ones would have stopped behind it there. A run's alarm is stored before its result, so a refused
failure can never become a pass.

While every disk is low, the runs with large files are executed again and again.

**Test.** `on_a_low_disk_files_are_refused_and_hold_up_no_other_result` and
`a_leader_whose_disk_is_low_makes_way_for_one_that_has_room`. CI runs both, and each was seen to fail with its half of the fix undone.

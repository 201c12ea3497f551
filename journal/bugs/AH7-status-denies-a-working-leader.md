# AH7. `cluster status` says that nothing can be saved or read, while the same file does both

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** A client was cut off from the leader alone. Two lines said `following`, and the last that no coordinator leads.

**Cause.** What the followers said was ignored.

**Fix.** It says whom they follow, and that this one cannot be reached. It still exits 1, because followers say the same for 2 s
after their leader has died.

**Test.** `a_coordinators_file_gets_the_status_even_if_it_does_not_reach_the_leader`.

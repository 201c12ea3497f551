# G10: A running worker misses a coordinator's move

Status: fixed

**Found by** a tester of suspected losses.

**How it showed.** With an election between the edits of two files, a worker never learned the new address.

**Cause.** It must hear the old and the new list from one coordinator, and a leader sent none.

**Fix.** A leader sends its list as a session begins.

**Test.** `a_worker_follows_a_move_that_it_hears_of_across_an_election_and_keeps_an_address_that_still_works` covers the worker's
side.

# K19. Reports gave counts of different attempts, and left out a swap of addresses

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A failed run had 3,009 datagrams, of which 4,692 were lost. The story of a swap showed only two crashes.

**Cause.** The first count ended at the first failure, and the second did not. The log has no entry for a swap.

**Fix.** A verdict's counts are all of the attempt that went furthest. The story notes each swap or mapped address from the schedule, which also works
for stored files; a new log entry would not.

**Test.** `a_failure_long_after_a_known_one_is_found_and_the_counts_are_of_the_whole_run`, and `a_swap_of_addresses_is_told`.

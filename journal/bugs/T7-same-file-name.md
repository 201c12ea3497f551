# T7. Two runs got one file name

Status: fixed

**Found by** a tester of the clients.

**How it showed.** Two cells of a matrix failed with one seed, their checksums began with the same 32 bits, and one artifact replaced the other.

**Cause.** A name had 8 digits of the checksum.

**Fix.** It has 16. In the worst sweep that the tester computed, the chance of a clash falls from 5% to about one in 10^11. Names are longer.

**Test.** `runs_whose_checksums_begin_alike_have_files_of_their_own`.

# C15. `table-kept/relayed` ignored sequence numbers of over 32 bits

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A node whose numbers start from the Unix time never adopted a relayed record, and passed.

**Cause.** A reply's tag has the low 32 bits, which were compared with the whole stored number.

**Fix.** The relayed number is taken to be the nearest to the stored one that has those bits. A jump of 2^31 or more would be misread.

**Test.** `a_relayed_record_is_newer_or_older_whatever_the_size_of_its_number`. The tester's case fails on 4d099a0; this test was not run
against that code.

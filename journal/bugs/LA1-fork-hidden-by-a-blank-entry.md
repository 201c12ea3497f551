# LA1: A fork is missed if the lost write lies where the other history has no write

Status: fixed

**Found by** a tester who saw `a_disk_from_a_lost_history_overwrites_nothing_and_is_left_alone` fail once under load.

**How it showed.** On two busy cores that test failed in about one run of six, in two ways. In the first, the disk from the lost
history rejoined, with the longest log, although it lacked a saved write. A leader had been cut off, and the entry after its last
had become its successor's blank first entry. That history was then lost, and the old leader went on in its old term, saving one
write at that very index.

The first guess was that the test's cut came too late. Printing the surveys showed otherwise.

**Cause.** A history's summary gave only the first write of each incarnation, and took every entry up to the next for a write of
that incarnation. A client's check for lost history had the same flaw.

**Fix.** The summary and the state both mark the entries that are no writes, at the cost of a row or two for each election. Gaps
that an earlier release applied stay unmarked.

In the second way the test hung. It brought the lost disk back while another coordinator was still rejoining, and a fork rightly
stalls that one too. The test now waits for it first.

**Test.** `a_history_holds_no_write_in_the_place_of_an_entry_that_is_none`.

# JL3. An executable's store that changes no byte does not detach a private page from its file

Status: fixed

Found by a tester of executables.

A page of a private mapping follows later writes to its file if all that was stored into it equals the file's bytes. Stores are found by comparing bytes.

Four others are fixed: a `ppoll` or `pselect` with no time to wait let no signal through, `MADV_DONTNEED` did nothing around a hole, `MADV_FREE` was accepted for a file, and so was populating past a file's end.

So is `MADV_DONTNEED` on locked pages, since the map of the memory now records locks.

**Fix.** The first store into each page of a node's own file is trapped, which costs a stop. An image's pages are not trapped, since every library has writable ones. Changing such a file beneath a page that may have been stored into is refused.

**Test.** `a_store_that_changes_nothing`, and `random_changes_to_a_mapped_file`, half of whose stores now change nothing. Both failed before the fix. The first is the tester's case.

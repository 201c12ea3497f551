# JL3. An executable's store that changes no byte does not detach a private page from its file

Status: open

Found by a tester of executables.

A page of a private mapping follows later writes to its file if all that was stored into it equals the file's bytes. Stores are found by comparing bytes.
What is left to try is to trap the first store, or to refuse a write to the file beneath a page that has been writable.

Four others are fixed: a `ppoll` or `pselect` with no time to wait let no signal through, `MADV_DONTNEED` did nothing around a hole, `MADV_FREE` was accepted for a file, and so was populating past a file's end.

So is `MADV_DONTNEED` on locked pages, since the map of the memory now records locks.

**Test.** `advice_about_locked_pages`, and the expected failure `tests/open-bugs/executables/equal-store.sh`.

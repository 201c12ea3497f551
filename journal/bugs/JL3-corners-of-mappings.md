# JL3: corners of an executable's mappings are unlike Linux

Status: open

Two differences remain:

- `MADV_DONTNEED` discards locked pages, where Linux answers `EINVAL`. The map of the memory does not record locks.
- A page of a private mapping follows later writes to its file if all that was stored into it equals the file's bytes. Stores are found by comparing bytes.

Four others are fixed: a `ppoll` or `pselect` with no time to wait let no signal through, `MADV_DONTNEED` did nothing around a hole, `MADV_FREE` was accepted for a file, and so was populating past a file's end.

**Test.** `tests/open-bugs/executables/locked-pages.sh`.

# TH5. A real node whose disk has mode 400 cannot write after a stop, since X12's fix

Status: open

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** For a user other than root, each later start ended at its first write, with `Permission denied`. The tester also saw a
sync change the disk's owner and group, and a deleted disk come back from its `.unsynced` file.

**Cause.** The disk's mode is copied to its journal, which the next boot must open for writing.

**Fix.** None yet. The journal needs its owner's write bit.

**Test.** Expected to fail: `tests/open-bugs/variants/read-only-disk.sh`.

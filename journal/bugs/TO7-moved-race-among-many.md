# TO7. Among 150 nodes, `--adapt` still confirms a race that has only moved

Status: open

**Found by** a tester of the fixes to adapted replays.

**How it showed.** After a two-step save was moved by a second, 2 of 14 files passed, although fresh seeds still failed. Among 30 nodes all
12 files failed again.

**Cause.** By reading: [TI4](TI4-adapt-passes-a-race-that-moved.md)'s fix tries each fault at other times within 400,000 events, which here
is about ten attempts. The moves that were never tried raise no doubt.

**Fix.** None yet. The budget needs a least number of attempts whatever their size, as many as the node has inputs near the fault.

**Test.** Expected to fail: `tests/open-bugs/trials/moved-among-150.sh`. It is the tester's script, and was not run from there.

# AP7. Following causes in the viewer skips a reboot and an earlier boot's part

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** For a reply that mixed two boots' parts, pressing Left reached neither the earlier part nor the reboot.

**Cause.** The way back followed one cause of each event, and stopped only at decisions.

**Fix.** It also stops at a part that an earlier boot sent, and at the restart between, in a schedule of any size. It costs nothing.

**Test.** The browser test "the way back from a failure stops at a reboot, and at a part from the earlier boot". It failed without the fix.

# V1. Causes left out the parts that had arrived

Status: fixed

**Found by** a tester of the pages.

**How it showed.** For parts from two boots, only the first boot's dropped part was shown, so one part seemed to have arrived.

**Cause.** An event had only its own input as a cause, and a failure only faults besides.

**Fix.** The part at which a check fails has the earlier parts of that message as causes, from any boot, back to the failure's subject.

**Test.** The browser test "the causes of a failure at a reply's last part include its other parts". It was not run against the old code.

# BK1. One failed read at a start made a coordinator cut its own journal

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**How it showed.** One `EIO` cost a lone coordinator its last 647 synced writes, for good.

**Cause.** fjall takes a failed read of an item's third byte for a torn end, and truncates the file.

**Fix.** At first the store kept each journal's sound batches in memory while fjall opened, and wrote them back after a cut. A second fault in that moment was
[FF4](FF4-crash-before-a-journal-is-put-back.md), whose fix prevents the cut and has replaced this one.

**Test.** That of FF4. The tester's case was right after the first fix, without its control.

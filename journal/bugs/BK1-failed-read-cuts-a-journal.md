# BK1. One failed read at a start made a coordinator cut its own journal

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**How it showed.** One `EIO` cost a lone coordinator its last 647 synced writes, for good.

**Cause.** fjall takes a failed read of an item's third byte for a torn end, and truncates the file.

**Fix.** The store keeps each journal's sound batches in memory while fjall opens. If one is then shorter, it closes fjall, writes them back and retries. It costs
the journals' size in memory during a start. A second fault in that moment is [FF4](FF4-crash-before-a-journal-is-put-back.md).

**Test.** `what_fjall_cuts_from_a_sound_journal_is_put_back`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now, without its control.

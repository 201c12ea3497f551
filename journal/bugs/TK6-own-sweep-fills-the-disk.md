# TK6: A sweep filled a small disk, and deleting it freed nothing

Status: fixed

**Found by** the tester who checked clients' records.

**How it showed.** On a disk of 1,200 MiB, a sweep ran until verdicts waited. The disk then filled by itself, and after `delete` the coordinator failed at every start.

**Cause.** Verdicts waited with 4 MiB free, but flushes and compactions write long after their rows were let in, and each can take 16 MiB or more.

**Fix.** The room that a coordinator holds back ([K55](K55-waits-that-need-an-operator.md)) now follows its data up to 128 MiB, or an eighth of a small disk. When a flush
fails, that room comes free. The reopened store cannot take it back, and so does not count it as free either: verdicts go on waiting, and deletions fit.

The disk can still fail once on the way, which costs a restart of the store. Subtracting the memtables from the free space would often avoid that, but says nothing of compactions, and would
stop small verdicts on a disk that is only low. The cost is that room. A coordinator that starts on a low disk also makes verdicts wait that much sooner.
And `du` does not show the room, which broke the set-up of one tester's case: it shrinks a disk to the size of its files. With the size from `df`, that case is right.

**Test.** `a_sweep_that_has_filled_its_disk_can_be_deleted`. It was not seen to fail; the tester's script was, and is right now.

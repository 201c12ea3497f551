# H11. A stack overflow of under 32 KiB passed

Status: fixed

**Found by** a tester of hosted nodes, and the remainder by a reader of the journal and the manual.

**How it showed.** A thread with 64 KiB used 150, and after a first fix 88. Both passed, and Linux kills both.

**Cause.** At first the size was padded and rounded up to 256 KiB. The first fix left 32 KiB, because seedbed answers calls on the thread's stack, and we wrongly called the rest impossible.

**Fix.** Those 32 KiB are now closed. `seal/memory/stack_margin.rs` opens them when seedbed's own code or a trap's frame needs them, and closes them when the node's code goes on. Answering calls on another stack would not have
done, since the kernel puts a trap's frame on the thread's. The least size is now the C library's usual one, and a stack's top is shifted only by whole pages, so that its room is exact. Only a thread near its limit pays for the faults.
What stacks with equal offsets cost in the cache was not measured. Frames still differ between profiles, so the judgement is of the build under test.

**Test.** `stacks::a_stack_overflows_where_it_does_on_linux` measures a real thread's room, and demands a pass 1.5 KiB within it and a failure 0.5 KiB beyond. It failed without the fix. The first case now passes.

The fix left BO2, which is fixed too.

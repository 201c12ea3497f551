# UF4. A memo on the heap is `diverged` if no caller computes two rows

Status: fixed

**Found by** a tester of the last fixes.

**How it showed.** Each node verifies its own row, later everybody's, and then reads the memo itself. The run is never a pass, and `sharing=false` avoids it.

**Cause.** An entry is noticed only when one caller makes a second real call that adds a block. Here each row is computed by another caller, and every later call is spared.

**Attempt.** None of its own. The one for [UD3](UD3-memo-of-plain-values.md) also needs a second real call, and left this order diverging for a `Vec`. A caller's first call looks the same whether it fills a whole table or one row, so telling them
apart needs a second real call with another input.

**Fix.** A call is [rehearsed](../rehearsing-shared-calls.md) in a fresh process's statics before it is spared. There a memo is always empty, so the call keeps memory, and the function is not shared.

**Test.** The memos in `sharing::sharing_does_not_show_whoever_fills_a_table…`, in the canaries.

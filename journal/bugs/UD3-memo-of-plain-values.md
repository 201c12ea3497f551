# UD3. A shared function whose memo holds plain values is `diverged`

Status: fixed

**Found by** a tester of the last fixes.

**How it showed.** The function fills a `HashMap<u64, u64>`, a `BTreeMap<u64, u64>` or a `Vec<u64>` behind a mutex, and the node also reads that table itself. Computing a row makes a map. The run is never a pass, and `sharing=false` avoids it.

**Cause.** [TY1](TY1-table-behind-a-mutex-diverges.md) knows an entry by the block that it keeps. A plain value keeps none, so a boot is spared the call, and later computes the row with its own map keys.

**Attempt.** Sharing was ended for any later call that used something up and changed a static that had changed already. That mended the tester's three cases. But a scratch buffer's length changes in just that way, so it brought
[TX1](TX1-scratch-buffer-ends-sharing.md) back: that test's function ran 60 times of 60, where it allows 16. And the `Vec` still diverged if each node began with a row of its own. It was undone, since a buffer is commoner than a memo that the node also reads.

Calling the function a second time would tell the two apart, since only a memo then does less. That was not built. `Hook::remember` may call its closure only once, and it would not help the order in which each node computes one row.

**Fix.** A call is [rehearsed](../rehearsing-shared-calls.md) in a fresh process's statics before it is spared. There a memo is always empty, so the call keeps memory, and the function is not shared.

**Test.** The memos in `sharing::sharing_does_not_show_whoever_fills_a_table…`, in the canaries.

# TM6. Two more kinds of lazy table made a shared function `diverged`

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** An array that is made by way of a `Vec`, and a `Vec` of `OnceLock`s that are filled one by one, each diverged in 100 of
100 seeds.

**Cause.** [K13](K13-correct-code-fails.md)'s fix noted a table only if the call kept memory, but a block that is freed again moves later
addresses too. And it sees only statics.

**Fix.** For the first, any allocation counts. So a function that allocates and also caches the processor's features now runs once in
each boot.

For the second, knowing which words of one boot's heap correspond to another's is out of reach, but that is needed only to go on sharing. A call that keeps memory and changes no
static has put it into something on the heap, and the function is then not shared for the rest of the attempt. The first entry is often made by the call that makes the
static, so once any call has kept memory, each boot makes one real call. Ending all sharing at the first kept block would have been simpler, but would have undone it for every function with lazy parameters.

The cost is that a function which leaks at every call looks the same, and is no longer shared. An entry that owns no memory is still not seen, which is part of [K13](K13-correct-code-fails.md).

**Test.** `sharing::neither_a_lazy_table…` has the first kind, and `sharing::sharing_does_not_show_whoever_fills_a_table…` the second, in three orders that each failed without the fix.
The function of `sharing::a_function_runs_once_for_each_input…` leaked a byte at each call, by way of a helper. It now frees that byte, and the test expects the same three calls.

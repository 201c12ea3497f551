# ZB2. Putting back a `pause` could crash a shared function

Status: fixed

**Found by** `sharing::a_function_that_loops_for_ever…` in the canaries, once more `pause` instructions were put back.

**Cause.** Changing an instruction left its page read-only. If a shared function started on that page, its next real call could not lift the hook, and the node "touched invalid memory".

**Fix.** A page of code that has been changed stays writable.

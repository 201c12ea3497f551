# K29. A shared function that ignores an argument can crash its hook

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** It was read, and tries with ordinary calls did not show it, since the register happened to hold a valid address. A call
that passes garbage on purpose did.

**Cause.** The compiler may pass garbage for an argument that the function never reads, and the hook read it for its key.

**Fix.** Taking the function's address does not stop that optimisation. So the key is now written in a *probe*, which runs on a stack of its
own and is abandoned at an invalid access. The call is then simply not shared. A slice of over 16 million elements ends the probe too, or a
garbage length would use up the memory limit before it met a fault. Garbage that can be read only makes misses. The cost is a switch of
stacks for each key.

**Test.** `sharing::neither_a_lazy_table_nor_garbage_for_an_unread_argument_makes_sharing_show` in the canaries, which failed with "touched
invalid memory" without the fix.

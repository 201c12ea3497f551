# BT12. A handler's stand-in stack is never freed, and `SS_AUTODISARM` now fails the run

Status: fixed

**Found by** a tester of the fixes to hosting, a model. Class: wrong failure.

**How it showed.** A node starts and joins 40,000 threads, each of which takes a signal on its alternate stack, and the run is inconclusive for want of mappings. And `sigaltstack` with `SS_AUTODISARM` is refused. Both passed before GH1's fix.

**Cause.** `handler_stack::run` reserves a stack for each thread, and nothing gives it back. `set` refuses the flag.

**Fix.** A thread that ends leaves its stand-in to later ones. `SS_AUTODISARM` does what it does on Linux.

**Test.** `stacks::a_thread_that_ends_gives_back_the_stack_of_its_handlers`, and the program `disarmed-stack` of `on_linux`, which the real kernel runs too. They were not run without the fix. The tester's case was run again, and is right.

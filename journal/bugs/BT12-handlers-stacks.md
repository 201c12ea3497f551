# BT12. A handler's stand-in stack is never freed, and `SS_AUTODISARM` now fails the run

Status: open

**Found by** a tester of the fixes to hosting, a model. Class: wrong failure.

**How it showed.** A node starts and joins 40,000 threads, each of which takes a signal on its alternate stack, and the run is inconclusive for want of mappings. And `sigaltstack` with `SS_AUTODISARM` is refused. Both passed before GH1's fix.

**Cause.** `handler_stack::run` reserves a stack for each thread, and nothing gives it back. `set` refuses the flag.

**Fix.** None was tried. GH1's fix stays, since it ended a wrong pass, and these triggers are rarer.

**Test.** Expected to fail: `tests/open-bugs/BT12/handlers-stacks.sh`.

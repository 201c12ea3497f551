# GH4. A tokio node fails if it closes a page of its main stack

Status: fixed

**Found by** a tester of the fixes to hosting, a model, who left it as a lead. Class: wrong failure.

**How it showed.** The node "touched invalid memory" as soon as it waited.

**Cause.** That stack is shared, and its frames are copied aside between turns. BA8's fix covered only statics and the heap.

**Fix.** Closed pages of the shared stacks belong to their boot as those of statics do, and are opened for the copy.

**Test.** `pages::a_page_of_the_stack_stays_closed_for_that_boot_alone`. It failed without the fix, and is the first case.

# AA2. A window over `state` passed while a node's memory, its timers or the clock broke it

Status: fixed

**Found by** a reader of the project's journal and manual.

**How it showed.** A window of 10 s forbade over 1 MiB, or over ten timers. The node broke that from 1 s on, and 20 of 20 runs passed. Waits and responses missed such states too.

**Cause.** `state` was tested only at a list of entries, which was a guess at what its closure reads.

**Fix.** It is tested after every turn and action as well. Noting which parts of the view a test had read, and skipping the other turns, was rejected: a closure can also read a cell that a monitor writes.

The clock moves with no turn. While a test reads it, the test is tried at every millisecond up to the next event, and the moment at which it turns is found by bisection. A closure is opaque, so one that holds only
strictly between two of those moments could be found only by trying every nanosecond. Refusing the clock would have failed every correct check of a lease or a deadline.

The cost is one call of each open `state` for every turn, and a thousand for each virtual second if it reads the clock. That was not measured. No log changes unless a check now holds.

**Test.** The first four tests of `whole_windows.rs` in `seedbed-sim`, which failed before the fix. The model of scenarios has a state that reads the clock.

# K13. Three kinds of correct code failed

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A loop around `yield_now` failed after 175 ms. A second boot's `getopt` missed its options. A shared function that reads
a lazy table was `diverged`.

**Cause.** A runtime that only yields was taken for a livelock. `getopt`'s state was common to all nodes. The table was made inside the
node, at the price of its addresses and map keys, only where the call had been skipped.

**Fix.** `getopt`'s state is each boot's own.

A loop that watches the clock cannot be told from an endless one by its calls, since the runtime reads the clock at each poll too. Only
giving it longer would let an endless loop pass a short scenario. So at the old limit the node now reports that it is spinning, its time
goes faster, and the run does not end until the loop has ended or has lasted the 10 s that any busy loop gets. My first form passed the
canary `livelock`, whose scenario restarts the node in the middle of its loop. A node that was stopped while it span therefore fails, unless
it has also left such a loop by itself. That leaves one correct node failing, as before: one that is killed in its only long loop. An
endless loop costs a fifth more calls to convict.

A hook now notes which statics a real call changes from their first values, if that call also kept memory, made a map or drew entropy. A
boot is spared a call only once it has changed all of those too. I rejected two simpler designs. Running every boot's first call for real
would end all sharing for a function that each boot calls once, and would miss a table that only some inputs read. Noting every changed
static would do the same harm to any function that uses a hash, since those cache the processor's features. The cost is two comparisons of
the statics for each real call, and one real call for each boot if the function has such a table or prints.

That left one order `diverged`: every boot that had run the function had made the table itself beforehand, and a later boot had not. A second fix
turns the question round. Every static that a caller has changed is *suspected*, and a boot that lacks a suspect is not spared. It repeats the call for real, and
either fills the table or clears the suspect for all. Each such call clears at least one word, so there are few in an attempt.

Both of those fixes left a remainder, and both remainders are now fixed at their roots.

- A suspect was cleared for the function, and not for one input. The suspects are gone: each call is [rehearsed](../rehearsing-shared-calls.md) before it is spared.
- A node that is killed in its only long loop has done just what an endless loop does up to that moment. So the boot now runs on by itself before it is dropped, with a copy of its disk, its own timer and no other input,
  and its effects are thrown away. It is blamed only if it is still in the loop after the 10 s that any loop gets. That costs at most 10,000 turns, once for each such kill.
  Replaying the run without the kill was not built, since a scenario that has killed a node goes on to restart it and wait for it. A loop that only a datagram ends is still blamed. It would fail in the same way behind a partition.

**Test.** `processes::every_boot_parses_its_options_afresh`, `busy_loops::*` and
`sharing::neither_a_lazy_table_nor_garbage_for_an_unread_argument_makes_sharing_show` in the canaries. The last two were seen to fail
without the fix. `sharing::a_function_runs_once_for_each_input…` first had its three calls changed to four, because its function prints. A reviewer pointed out that it then no longer showed what
its name says, so its nodes now print first, and it expects three again.
`sharing::sharing_does_not_show_whoever_fills_a_table…` failed without the second fix. Its orders now include the one that was left, and `busy_loops::a_node_that_is_stopped_in_its_only_loop…` has the loop.

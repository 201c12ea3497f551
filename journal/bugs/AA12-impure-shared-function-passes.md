# AA12. A shared function whose impurity no rehearsal sees passes unless a sample meets it

Status: open

**Found by** a reader of the project's journal of bugs and its manual, a model.

**How it shows.** A shared function reads a counter, and its result changes at the 50,000th call. `seedbed run` passes, and fails with `sharing=false`.

**Cause.** A hook compares only its 1st, 8th, 64th and so on result, and only some runs are repeated without sharing. `run` and `cargo test` never do that for a long one.

**Fixed in part.** A sweep now repeats all of each table's first run without sharing ([AB9](AB9-sharing-now-replaces-real.md)).

A rehearsal now also notes the bytes of statics and thread-locals that the call reads (`sharing/reads.rs`). If a node has other values there, the function is no longer shared, and a warning says so.
The values do not join the key, since other values may lead the call to other statics. `sharing::no_call_is_spared_once_a_static_that_it_reads_has_changed` has four impure functions and three pure ones.
It failed without the fix, and the first case now passes. Each read costs two traps, so at most 1,024 of a call's are followed, and 20,000 of a function's.

**What is left.** What `prepare` or a constructor has set counts as constant, since its addresses and seeds differ between nodes. Nor is a shared library's static watched, or a read beyond those bounds.
The case now keeps its counter in a prepared table.

Class: wrong pass. Trigger: rare.

# AA12. An impure shared function passes unless a sample meets it

Status: open

**Found by** a reader of the project's journal of bugs and its manual, a model.

**How it shows.** A shared function reads a counter, and its result changes at the 50,000th call. `seedbed run` passes, and fails with `sharing=false`.

**Cause.** A hook compares only its 1st, 8th, 64th and so on result, and only some runs are repeated without sharing. `run` and `cargo test` never do that for a long one.

**Fixed in part.** A sweep now repeats all of each table's first run without sharing ([AB9](AB9-sharing-now-replaces-real.md)).

**Left to try.** Only making a call proves its result, so no sample ends this. But a rehearsal could note which statics a call reads, as it does those that it writes, and their values could join the key.

Class: wrong pass. Trigger: rare.

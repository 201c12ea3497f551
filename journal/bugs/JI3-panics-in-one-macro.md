# JI3. Panics in the same words in one macro's body share an id

Status: open

**Found by** a tester. One `unwrap()` of a `macro_rules!` is listed as known, and a new one beside it is excused too. 0.3.0 did the same.

**Cause.** The compiler gives both the location of the macro's outermost call.

**Why it is open.** Only the line tables could tell them apart, and the optimiser merges such calls, so the id would depend on the profile. Calling every such site unknown would let no list excuse a panic in a user's macro.

**Test.** Expected to fail: `tests/open-bugs/ids/panics-in-a-macro.sh`.

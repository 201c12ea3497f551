# TR4. A new `unwrap()` above a listed one took its id

Status: fixed

**Found by** a tester's lead, and confirmed by reading.

**How it showed.** A function's only `unwrap()` is listed as known. A new one is added above it, in the same column. The new one is now the first of its kind, so its panics are green.

**Cause.** Like places were numbered from the top, and the first had no number.

**Fix.** Once there are two, each has its number and the count, as in "number 1 of 2". A new place changes the ids of all that are like it, so a listed bug turns red and a new one is never green. The executable cannot say whether
the new place came above or below the listed one, so one of the two edits must be misjudged, and red is the safe way. One edit that both adds a like place and removes another still hands an id on; that is a case of K22.

**Cost.** Adding a like place below a listed one now changes its id too. No release had the former numbers.

**Test.** `panics::ids::each_panic_of_a_node_has_a_cause_of_its_own_whatever_its_values` in the canaries pins the count. It has not been run without the fix.

# TL4. A panic's id under `cargo test` can be another's under `run`

Status: open

**Found by** a tester of the fixes, in TG2's.

**How it showed.** A function indexed three times in one column. Only the optimised build removes the first bounds check, so the other two have other numbers there. Listing the third by the id that `run` printed hid the second under `cargo test`.

**Cause.** Like places are numbered among those that survive optimisation. A place whose every instruction is merged away also loses its function.

**Fix.** None. Three other ways to tell like places apart were worked through, and not built. The distance to the previous or the first like place depends on the optimiser too, and gives the same clash when lines are evenly spaced. The line itself is
sound, but any edit above would change the id of most bare assertions in `async` code. Undoing the numbers is worse: the two then share an id in every profile, as they did before. A message of the user's own gives one id everywhere.

**Test.** Expected to fail: `tests/open-bugs/ids/ids-differ-by-profile.sh`.

# TL4. A panic's id under `cargo test` can be another's under `run`

Status: open

No id is another panic's any more. One panic can still have two ids, which makes a listed bug red.

**Found by** a tester of the fixes, in TG2's.

**How it showed.** A function indexed three times in one column. Only the optimised build removes the first bounds check, so the other two have other numbers there. Listing the third by the id that `run` printed hid the second under `cargo test`.

**Cause.** Like places are numbered among those that survive optimisation. A place whose every instruction is merged away also loses its function.

**Fix.** The number now has the count with it: "number 2 of 3" under `cargo test`, and "number 1 of 2" under `run`. If a profile loses a like place, every id of that function and column changes, and none becomes another's. That also mends [TR4](TR4-new-unwrap-takes-an-id.md). By reading, two
profiles that each lose another place could still clash.

**What is left.** The two commands give such a panic different ids. Three other ways to tell like places apart were worked through, and not built. The distance to the previous or the first like place depends on the optimiser too. The line itself is
sound, but any edit above would change the id of most bare assertions in `async` code. The line's text would be best, but only the source has it, which is not on a worker, and the attribute sees only the test's own crate. Both ids can be listed, and a message of the user's own gives one id everywhere.

**Cost.** The first of several like places now changes its id with the profile too, if a later one is optimised away.

**Test.** `panics::ids::each_panic_of_a_node_has_a_cause_of_its_own_whatever_its_values` in the canaries. Expected to fail: `tests/open-bugs/ids/ids-differ-by-profile.sh`, whose control is now that neither id hides the other bug.

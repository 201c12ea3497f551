# TL4. A panic's id under `cargo test` can be another's under `run`

Status: fixed

**Found by** a tester of the fixes, in TG2's.

**How it showed.** A function indexed three times in one column. Only the optimised build removes the first bounds check, so the other two have other numbers there. Listing the third by the id that `run` printed hid the second under `cargo test`.

**Cause.** Like places are numbered among those that survive optimisation. A place whose every instruction is merged away also loses its function.

**Fix.** A count beside the number first kept one id from becoming another's, but left a panic with two. The id now takes its place from [a digest of the source line](../sites.md), which the build carries.

**Test.** `each_site_has_an_id_of_its_own_which_is_the_same_in_every_profile` pins the ids of that function, and `a_site_takes_the_place_of_what_the_optimiser_decides` has the causes of both profiles.

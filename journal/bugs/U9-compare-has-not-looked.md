# U9. `compare` passed when it had not looked

Status: fixed

**Found by** a tester of a team's week.

**How it showed.** With the old build missing, a new bug in an old group gave `STILL` and exit 0, with no word about the build. A group that the old night listed for
another scenario was not `NEW`.

**Cause.** Examples that could not be tried were dropped with their reasons. The old list was searched by id alone.

**Fix.** Untried examples are counted and shown with a reason. The exit status is 106 if the test for a new bug would have fired had they all gone the worst way.
Giving 106 for any untried example was rejected, since a real crate's followers often cannot be tried, and a night that is never green is ignored. It is also 106 if the new night has runs
that were not judged to their end. The old list must cover the group in each of its scenarios, by any of its ids.

**Test.** `examples_that_were_not_tried_are_told_and_are_no_pass_if_they_could_show_a_new_bug` and `a_group_is_new_unless_the_old_list_had_it_for_its_scenario`, in
`seedbed-report`.

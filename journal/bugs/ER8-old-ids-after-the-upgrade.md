# ER8. After the upgrade from 0.4.0, `compare` calls a listed panic `NEW`, and no report names its new id

Status: fixed

**Found by** a tester of the fixes to ids, a model. Class: wrong failure.

**How it showed.** The canaries' `sessions` with `bug=crossed` ran for 20 seeds under 0.4.0 and under 0.5.0, both with a list of the three ids of 0.4.0. `compare` said `NEW` three times and exited 100.
The second night advised removing each entry. Without the list, `compare` had not exited 100.

**Cause.** A like panic whose id is listed counts as another bug. On the old build, the new failure's own bug has just such an id.

**Fix.** A listed site of 0.4.0 does not show that it is another bug than a later one, so those groups are `UNDECIDED`, with status 106, and each names the old group. They cannot be `STILL`, since the two releases' sites cannot be compared.
While a night has new groups with sites, the warning about an entry that matched nothing names them, and no longer advises removing it.

**Test.** `a_listed_id_of_release_0_4_0_may_be_the_wanted_failures_own` and `an_entry_that_matches_nothing_is_not_called_fixed…`. Only the second was seen to fail without the fix. The two nights were compared again, with 0.4.0's own command and build.

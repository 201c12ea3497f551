# NB4. `compare` calls a panic new although both nights list it by its site

Status: fixed

**Found by** a tester of the fixes to ids, a model. Class: wrong failure. No release had it.

**How it showed.** Both nights listed a site id with `message = "lost *"`, and were green. The new night lost other names, and `compare` exited 100 with a new group for each.

**Cause.** `report.json` had only a group's ids, and not its site's, so such an entry covered nothing. The key `message` has gone since, and the entry is now `wide`.

**Fix.** It holds the failure of each known group's example, which is matched against the old night's list. Such a group is never new. Its examples are still tried on the old build, and the status is 106 if they fail there in other words.

**Test.** `compare::a_panic_that_the_old_night_listed_by_its_site_is_not_new`.

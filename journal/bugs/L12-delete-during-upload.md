# L12: A submission fails when another sweep of its build is deleted

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** A paused client's chunks went with another sweep of its build, and it exited 2.

**Cause.** The client uploaded only once.

**Fix.** It uploads again while the build is missing, up to five times. A tester then saw that a build which goes just after
it is sealed was called unusable; it now counts as missing too.

**Test.** `a_build_that_is_deleted_during_its_upload_is_sent_again` and `a_build_that_has_gone_is_refused_as_missing`.

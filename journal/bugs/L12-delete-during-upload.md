# L12: A submission fails when another sweep of its build is deleted

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** A paused client's chunks went with another sweep of its build, and it exited 2.

**Cause.** The client uploaded only once.

**Fix.** It uploads again while the build is missing, up to five times.

**Test.** `a_build_that_is_deleted_during_its_upload_is_sent_again`.

# ND6. A test says that a failure "is saved as" a file, and then deletes that file

Status: fixed

**Found by** a tester of the fixes, a model. MH1's fix caused it, and no release had it.

**Cause.** The unshrunk file is removed once the test has its result, and the notice did not say so.

**Fix.** The notice now says that the file has the failure if the test is stopped first.

**Test.** `failing::an_interrupted_test_has_told_and_saved_its_failure` checks the words, and that the file is there then.

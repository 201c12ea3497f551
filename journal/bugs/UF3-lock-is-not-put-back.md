# UF3. A failed `init` put back the manifest and not the lock

Status: fixed

**Found by** a tester of UB2's fix, which caused it.

**How it showed.** If only the third dependency could not be added, `--locked` failed afterwards.

**Cause.** The first two had been written to `Cargo.lock`.

**Fix.** It is put back too.

**Test.** `the_lock_is_put_back_too_if_only_the_last_dependency_cannot_be_added`. It was not run without the fix.

# TG3. Two waits with different texts share an id, since U10's fix

Status: open

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** A wait for `*n == acknowledged` in some seeds came before one for `*n == committed` in all. Listing a bug of the second
hid a new bug of the first.

**Cause.** U10's fix erases the names of captured variables as well as bound ones, and numbers like waits by those that the run has reached.

**Fix.** None yet. Keeping the names that the pattern does not bind would tell these apart.

**Test.** Expected to fail: `tests/open-bugs/searches/shared-ids.sh`.

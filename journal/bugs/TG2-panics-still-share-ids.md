# TG2. Plainly different panics still share an id, and an edit elsewhere can change one

Status: open

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** `assert_eq!` in `evict` and in `compact` had one id, and deleting one changed the other's. So did two messages that begin
with a capital after a colon, and two `unreachable!`s with different words.

**Cause.** Once both functions are inlined, the compiler merges their calls of the panic function. That call has no line, so U5's fix finds
no function and leaves it out. Its reading of messages also drops too much.

**Fix.** None yet. The panic's own location is still right, and could name the function.

**Test.** Expected to fail: `tests/open-bugs/searches/shared-ids.sh`.

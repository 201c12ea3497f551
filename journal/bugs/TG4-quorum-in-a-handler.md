# TG4. A shrunk schedule fails on the fix, if a handler asserts a quorum after a restart

Status: open

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** The failure shrank from 7 nodes to 2, and all 11 schedules failed on the fix, which passes 200 seeds. With the peers from
`start`, all pass.

**Cause.** K7's controls have no restart, so they pass with any nodes. Silence loses the datagram whose handler asserts, so it passes too.

**Fix.** None yet. The control could silence only the nodes that are to go.

**Test.** Expected to fail: `tests/open-bugs/searches/quorum-after-restart.sh`.

# L6: Beside a follower whose disk hangs, a restart of the leader stops the cluster

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** The follower stayed `following` and was never retired, so the restarted leader waited for its survey for ever.

**Cause.** It answered the roll call from memory.

**Fix.** Once a write of its log has taken 5 s, a coordinator answers its peers as one with a failed disk does, and says `its disk
failed (a write hangs)`. It is then retired as usual. A leader whose sync takes that long stops answering until it returns.

**Test.** `a_follower_whose_disk_hangs_says_so_and_is_retired`.

# L4: One full follower fills a sound coordinator's disk

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** A follower with 6 MB free asked for a snapshot twice a second. Its source never purged its log, and filled up.

**Cause.** Each request put the purge off for 3 s, with no limit.

**Fix.** A purge is put off only until the log has grown by the largest of 64 MiB, `log_kib` and the size of the state, and not at
all on a low disk. The size of the state is there so that a long copy under load need not begin again; a longer log than that
would be slower to send than another copy. A copy from a source whose disk is low may have to begin again.

**Test.** `a_peer_that_asks_for_copies_for_ever_does_not_stop_the_purging`.

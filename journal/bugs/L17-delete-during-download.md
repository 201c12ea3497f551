# L17: A download whose sweep is deleted blames the leader

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** `fetch --with-build` said that the leader had sent a wrong build.

**Cause.** A missing file was sent as an empty one.

**Fix.** It is refused as missing, with status 2.

**Test.** `a_refused_sweep_uploads_nothing_and_a_deleted_ones_build_is_said_to_be_gone`.

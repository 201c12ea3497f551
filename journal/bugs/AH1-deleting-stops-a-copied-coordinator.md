# AH1. On a low disk, deleting sweeps stops every coordinator that was once restored or replaced

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** With little room, deleting the oldest 11 of 36 builds made all three say `its disk failed`.

**Cause.** A copy writes chunks in order of their digests, so every file mixes all builds. Any deletion then leads to AI3.

**Fix.** That of [AI3](AI3-deleting-stops-the-cluster.md). A copy also writes files of 16 MiB in place of 64, so that a small disk
has room to rewrite one.

**Test.** That of AI3.

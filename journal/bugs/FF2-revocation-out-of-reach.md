# FF2. A process that reaches only a revoked key's holder trusts it, unless its own file lists the key

Status: limit

**Found by** the developer who fixed ER9, a model.

**How it shows.** A worker or client starts with an old file, and no other coordinator answers it for a second. It accepts the holder until one does.

**Why no fix exists.** To that process, nothing differs from the time before the revocation, when it is promised service through any one coordinator. Only a
certificate that expires could tell them apart, and no clock is trusted. Copy the line to its file.

**Test.** The expected failure `ledger/revocation-out-of-reach.py`.

**What is mended.** A worker now stores the revocations that it has heard, as coordinators do (BR4), so a restart with an old file trusts none again. The test is
`a_worker_that_restarts_with_an_old_file_still_refuses_a_revoked_coordinator`. That does not help one that has never heard it, nor a client, which keeps no data.

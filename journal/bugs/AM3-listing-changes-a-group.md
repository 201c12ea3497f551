# AM3. Listing every group of a run gives that run a new group

Status: fixed

**Found by** a tester of the clients.

**How it showed.** A run with all its groups listed exited 100, for an id that its first report had not named.

**Cause.** The first unlisted failure got the large budget for shrinking, so the list changed shrunk schedules, and with them ids.

**Fix and test.** Those of [AM7](AM7-wide-id-covers-a-lone-failure.md).

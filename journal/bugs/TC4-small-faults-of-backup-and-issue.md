# TC4: A backup fails on a slow link, and `issue` copies a coordinator's own routes

Status: fixed

**Found by** a tester of the fleet under faults.

**How it showed.** At 90 kB/s every backup lost its coordinator five times. An issued file had the private addresses of
`coordinator-1.toml`.

**Cause.** Each page of a snapshot had 10 s in all. `issue` took the addresses from the first coordinator's file.

**Fix.** A snapshot, for a backup or a peer, fails only after 10 s with no progress. An issued file gets the addresses of
`worker.toml` or `client.toml`.

**Test.** `an_issued_file_has_the_addresses_of_its_kind_and_not_a_coordinators_own_routes`. The slow link has no test, since it
needs a page that takes over 10 s.

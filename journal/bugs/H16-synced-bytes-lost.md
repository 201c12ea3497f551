# H16. Bytes that were made durable were lost

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** Three ways: a copy into a file with `O_SYNC`; a file that the scenario wrote while it was mapped; and storing the same
bytes into a mapping again after a failed `msync`.

**Cause.** The copy started no sync. The mapping's cache was not told. Stores are found by comparing bytes, so the third was no write at
all.

**Fix.** The copy ends as a write does. A cache is filled again at the node's next turn if the scenario has replaced its file. After a
failed sync, the writable mappings are made read-only, and the fault of the next store marks its page as written.

Keeping such pages dirty would have been simpler, but would pass a node that only syncs again, which loses its data on Linux. The cost is
one fault for each page, and only after a failed sync.

**Test.** `crashes::a_copy_into_a_file_that_syncs_its_writes_is_durable`, `crashes::after_a_failed_sync_only_a_new_store_is_saved` and
`processes::a_mapping_shows_what_the_scenario_writes`.

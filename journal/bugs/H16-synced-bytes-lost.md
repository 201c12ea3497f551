# H16. Bytes that were made durable were lost

Status: open

**Found by** a tester of hosted nodes.

**How it showed.** Three ways: a copy into a file with `O_SYNC`; a file that the scenario wrote while it was mapped; and storing the same
bytes into a mapping again after a failed `msync`.

**Cause.** The copy started no sync. The mapping's cache was not told. Stores are found by comparing bytes, so the third is no write at all.

**Fix.** The first two are fixed. The copy ends as a write does, and a cache is filled again at the node's next turn if the scenario has
replaced its file.

The third is open. Keeping such pages dirty after a failed sync would pass a node that does not store again, which loses its data on Linux.
Telling the two apart needs a page fault at the store, which has not been built.

**Test.** `crashes::a_copy_into_a_file_that_syncs_its_writes_is_durable` and `processes::a_mapping_shows_what_the_scenario_writes`.

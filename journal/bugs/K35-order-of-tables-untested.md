# K35: Nothing tested that a table is durable before it is relied on

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** The test of durable names had been loosened to accept a table or manifest that is synced or gone by shutdown.

**Cause.** Its first form was wrong: a compaction may be writing a table at the vote, and nothing relies on that table yet.

**Fix.** A second test checks what matters for those files. Each table that a manifest lists, and each manifest that `current`
names, must have been synced with its name by then. The product did not change.

**Test.** `a_table_and_a_manifest_are_durable_before_anything_names_them`. The order is the library's, so it was seen to fail in another way: with the syncs of tables
hidden from it, and again with those of their directory.

**Review.** A developer who wrote neither test checked them against the history. The first form was wrong, and the test of names has not changed since it was loosened. It still requires every other name before the vote,
and the second test requires more of tables and manifests than the first form could. Together they are as strict.

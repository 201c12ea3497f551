# K25. `lookup-recall` was skipped once a fifth of the entries were dead

Status: fixed

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading. The excuse was added for two failing runs of the `discv5` crate, which were never shown to have many dead
entries.

**Cause.** It was a guess. Without it, the crate passed 12 runs of 50 nodes with full tables, in which a quarter of the nodes leave, and the
reference node passed 48. Two other things did fail. A variant with lookups of 6 s spent them on dead nodes. And 2 of 120 runs of the crate
returned just under its 50%; both had small caches, where a reply can outlive its session. The two old runs were not replayed.

**Fix.** The excuse is gone. A lookup whose time ran out on dead nodes does not count, nor does a node that it asked in vain while their
pair was disturbed. All three failures then pass. The crate's doubled costs, from the same commit, were not looked into.

**Test.** `dead_entries_do_not_excuse_a_lookup`, in place of the test that expected the excuse, and
`a_lookup_whose_time_ran_out_on_dead_nodes_does_not_count`. They were not run against the old code.

# K58. Wall limits were raised, and workloads cut, to keep tests green

Status: open

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading. The reference node's scenarios have 300 s, where the manual's stock test has 90. The `discv5` crate's `crowd`
has shorter joins, and its `storm` leaves out `recovers`.

**Cause.** Runs of 500 nodes are slow (K18). `opener_fails_requests` and `request_stranded` fail `recovers`.

**Fix.** The manual now says that a large run needs a higher limit. Nothing else was tried, since only speed work would mend it.

**Test.** The case of K18.

# DD1. Without huge pages, each shard copied the world's heaps

Status: fixed

**Found by** a reader of `madvise(2)`, a model. Class: a broken limit. Eight cores held 2,057 MiB under a limit of 400.

**Cause.** Each shard asked Linux to join the pages of the simulator's and the checks' heaps. Where those are small pages, that copies them.

**Fix.** A shard joins only its own nodes' pages. Joining had gained the shards 0 to 2%. That alone left 967 MiB, since the world copied them too. It now joins only the first 32 MiB of each heap, which may cost a storm some of the 3 to 5% that joining gained it. The tester's case has not been run since that second change.

**Test.** `no_process_copies_the_heap_of_the_checks`, which failed for the shards before.

# DD1. Without huge pages, each shard copied the world's heaps

Status: fixed

**Found by** a reader of `madvise(2)`, a model. Class: a broken limit. Eight cores held 2,057 MiB under a limit of 400.

**Cause.** Each shard asked Linux to join the pages of the simulator's and the checks' heaps. Where those are small pages, that copies them.

**Fix.** A shard joins only its own nodes' pages. Joining had gained the shards 0 to 2%. The world still joins its heaps, so while shards keep the old pages those can be held twice, as they would once the world had written to them.

**Test.** `a_shard_does_not_copy_the_heap_of_the_checks`, which failed before.

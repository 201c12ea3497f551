# TS3. Random stores into a mapped file were 200 times slower, since TO4's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** Nodes that each set 100,000 bits of a mapped Bloom filter were `inconclusive`.

**Cause.** [TO4](TO4-scattered-stores.md) allowed a boot 32 writable stretches. Scattered stores evicted each before its neighbours could join it, so nearly every store faulted.

**Fix.** The limit exists for the sum over all nodes, and only one runs at a time. It may now have 4,096 stretches during its turn, and is cut back to 32 at the end. So a page faults at most once in a turn,
and a file of up to 32 MiB cannot reach the limit. Ceasing to watch a page that has space would not have helped, since the holes between such pages split the real mapping just as much.

**Test.** `full_disks::a_page_faults_once_in_a_turn`, which would need minutes without the fix. TO4's test still has its 150 nodes.

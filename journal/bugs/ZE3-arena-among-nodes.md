# ZE3. A build with mimalloc often could not boot more than 16 nodes

Status: fixed

**Found by** running libp2p with 50 nodes. Up to 10 runs of 12 were `inconclusive` with "cannot reserve memory for node 27: File exists". The node differed from server to server.

**Cause.** Before a server redirects it, mimalloc maps an arena of 1 GiB, and suggests a random address from 2 to 6 TiB. That is where nodes 16 to 272 live.

**Fix.** Outside an attempt, `mmap` ignores a suggestion that lies in the attempts' room.

**Test.** `its_arena_is_in_no_nodes_way` in `examples/stacks`.

# HK2. A node is blamed for ignoring a request that its full socket dropped

Status: open

**Found by** a developer of the discovery kit, a model, in a fresh sweep of `mixed`. Class: wrong failure.

**How it showed.** Once in 200 runs, at seed 9098, under `aa7d2a79e3`. In the shape `batches`, a node of the `discv5` crate was paused three times with no turn between, while 230 datagrams came.
It challenged openers up to the 214th datagram, and none after.

**Cause.** By that count, its receive buffer of 212,992 bytes was full. The drop itself was not observed. The kernel tells no monitor of such a drop, so the kit takes the datagram as delivered.

**Fix.** None was built, for lack of time. The kernel should report the drop as a loss. Excusing every long batch in the kit would be a guess, and would pass a node that ignores part of one.

**Test.** Expected to fail: `tests/open-bugs/kit/HK2`. It rests on that seed.

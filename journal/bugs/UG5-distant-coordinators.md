# UG5: Coordinators that are 600 ms apart never serve

Status: open

**Found by** a tester of the fleet.

**How it showed.** With a round trip of 650 ms between coordinators, one was elected and never served. At 500 ms a sweep passed.

**Cause.** By reading, a read waits 600 ms for a majority. A write needs a majority's answer to a message that was sent in the last 600 ms, which is openraft's lease and its longest election timeout.

**Fix.** None, and none was built. A longer wait for reads would leave every write refused. A longer lease would lengthen every cluster's failover, and one that follows the network needs a change in openraft, which fixes it at the start.

**Test.** The expected failure `ledger/distant-coordinators.py`.

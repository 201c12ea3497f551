# BU1. Of five, a retired coordinator is not taken back while another is full

Status: open

**Found by** a tester of the fixes to the fleet, a model.

**How it shows.** The ledger has outgrown the fifth coordinator's disk. Another is killed, retired and started again. It stays retired, and the leader recalls and retires it in turn. If a third then dies, the three
that have room elect nobody. Deleting sweeps lets the full one catch up, and the retired one is then taken back.

**Cause.** Every voter must store the recall before the promotion, or it could go on vouching for the retirement. The full one cannot, since the recall lies behind the entries that it has no room for. Before
[BE4](BE4-full-follower.md)'s fix its disk failed instead, and the same stall followed. The futile recalls came with that fix.

**Fix.** None has been tried. The rule must stay as strict, so the full one would have to give up its vouching durably in some other way than by the log, and the rejoin rule's model would have to show that safe.

**Test.** The expected failure `ledger/retired-beside-a-full-follower.py`.

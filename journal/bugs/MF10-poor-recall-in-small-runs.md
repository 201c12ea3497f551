# MF10. Poor recall is green in a sweep whose runs are all small or short

Status: open

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** A node whose lookups return nothing four times in five passed 100 runs of six nodes. It did not report its lookups' requests, so no other check judged them.

**Cause.** No such run fills a batch of 128 owed nodes, so none can fail `lookup-recall`. One run whose few lookups were lucky meets the demand for the whole sweep.

**Fixed.** Those lucky runs also counted as exercising the rule. They no longer do, so the report says that it was never exercised. That was not given a test of its own.

**Left to try.** Add up the owed and returned nodes over the sweep, which needs a new kind of coverage. Or give small runs enough lookups in the calm tail to fill a batch.

No case: the tester's variant is not in the repository, and none was written.

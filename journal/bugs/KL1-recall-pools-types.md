# KL1. `lookup-recall` let one type of node make up for another

Status: fixed

**Found by** a review of the fixes to the discovery kit, as a lead.

**How it showed.** In a test of the check, a type of node whose lookups returned nothing passed beside a type that returned everything.

**Cause.** One batch took every node's lookups, and compared their sum with the sum of their promises.

**Fix.** Each type of node has its own batches, and so has each promised percentage, which tells apart the versions of a scripted upgrade.
A short run of a mixed network now fills fewer batches.

**Test.** `one_type_of_node_does_not_make_up_for_another`, which failed without the fix.

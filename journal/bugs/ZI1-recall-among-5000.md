# ZI1. Among 5,000 nodes, the reference node misses the recall that it promises

Status: open

**How it showed.** `network --seed 0 --set nodes=5000`, with no defect, fails `lookup-recall` in 11 of 297 batches. The first returned 94 of the 128
closest nodes, against a promise of 75%. With 2,000 nodes, that seed passes all 123 batches.

**Cause.** Not traced. The promise was chosen from runs of 15 to 90 nodes. The check owes every node to which any chain of tables leads, and this run has 48,000 restarts
within a minute, against a refresh every 30 s. So we guess that many nodes are known only to distant ones when the calm tail begins. Lowering the
promise would weaken the check at every size, so the node should mend its neighbourhood sooner, as in [C1](C1-nightly-recall.md).

**Test.** Expected to fail: `tests/open-bugs/kit/recall-among-5000`.

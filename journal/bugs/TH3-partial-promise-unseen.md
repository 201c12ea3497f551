# TH3. `keeps_partial_replies` is green and unjudged if no node reports its answers

Status: open

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A node that drops partial replies passed 16 of 16 seeds. With answers reported it fails in seed 0.

**Cause.** The rule counts as always shown, because a peer's events will do. Nothing asks whether any node has them.

**Fix.** None yet. It should be unmet then, as C8's promises are.

**Test.** Expected to fail: `tests/open-bugs/variants/partial-promise-unseen.sh`.

# AE2. A listed wait hid an endless loop that came before it

Status: fixed

**Found by** a reviewer of the design.

**How it showed.** A node looped for ever and was killed. Another then missed a listed wait, and the sweep was green.

**Cause.** Loops were judged only after a scenario that returned.

**Fix.** Every attempt that has not been asked to stop ends with [one examination of its nodes](../stuck-nodes.md), even after a missed wait or a panic of the scenario. A doubt about a deadlock now cuts a failed run short too, where it was dropped.

**Test.** The stops `missed wait` and `assertion` in `stuck_nodes.rs` of the canaries, which generates nodes and crosses them with stalls and ways of stopping. Its tests failed before the fix, though at earlier seeds than those.

# BN4. A node that sends the first part of an answer N times, and no other part, passes the stock scenario

Status: open

**Found by** a tester of the fixes to verdicts and the kit, a model. Class: wrong pass.

**Promise.** "The answer has the request's id, and every part of it leaves" (`delivery-handled/request`, internals/stock-checks.md). This is what BD3's fix, c87a0268, left.

**How it showed.** `run`. For the request in a handshake, a copy of the reference node sends part 1 in place of each later part, and truthfully labels each "1 of N". It passed 152 of 152 runs, with every report on.

**Control.** A node that sends part 1 only once fails at seed 1. So does this very node under `reports=tap`.

**Cause.** `LeavingReplies::sent` (`checks/delivery_handled/leaving.rs`) counts datagrams, and not different values of `label.part`, unless the node is tapped.

**Beside it.** `handshake-wrong-key` in the patch answers under a key of no session, which the asker challenges. It passes 24 of 24 runs with `checks=delivery-handled`, since `old_keys.rs` knows only keys that were used before. The whole scenario catches it, by `undisturbed-request-succeeds`.

The 152 runs were made by hand. `run` itself built and passed its control, but was cut off by a timeout before its last line ended.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BN4/run`.

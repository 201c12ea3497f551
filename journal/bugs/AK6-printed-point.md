# AK6. A printed projective point differs with sharing on and off

Status: fixed

Found in 0.4.0 by a tester of the simulator's core. Its class is model-labelled.

seal: a projective point is the same "whether sharing is on or off". A node prints the result of `mul_by_generator_and_mul_add_vartime`, which is the opposite of a known multiple. The run is `inconclusive` (5 of 5). A larger scenario passed 20 of 20 with sharing off. Cause: `CHECK` in `seedbed-secp256k1/src/k256_hooks.rs` negates without normalising. Script: `printed-point.sh`.

**Fix.** The opposite is rebuilt from its coordinates, and an inverse is normalised too, whichever side computed it.

**Test.** `nodes_get_the_results_of_a_process_without_hooks` now prints such a point. In the release profile it passed without the fix too. The first case, which is built with debug assertions, now passes.

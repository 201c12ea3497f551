# NA5. A sweep that was cancelled just after a check had failed said "0 failed"

Status: fixed

**Found by** a tester of the fleet's fixes, a model.

**How it showed.** The attached `sweep` exited 106, and a later `wait` exited 100 with `1 failed`. It was never released.

**Cause.** A follower asks for the failing runs only every 500 ms, and could end on a reply that lacked them.

**Fix.** A follower ends only on a reply that has them, and asks once more if it must. That holds however the sweep ends, and for `verdicts` too.

**Test.** `a_follower_hears_of_a_check_that_failed_just_before_the_sweep_was_cancelled`, which was seen to fail with the fix switched off.

# M10. A slower machine dropped a failure, and the night was green

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** After a known failure a node computed for 18 s at one instant, and a new check then failed. With a low time limit the run had one
failure and exited 0.

**Cause.** Long computing at one instant is taken for a hang, and a hang after a failure left no mark.

**Fix.** A hang marks the run as cut short, so a list of known failures gives 106 and the report says why. No machine can tell long computing from a
loop, so the slower one still lists fewer failures, but it now says so and is never green.

**Test.** `the_failures_of_a_run_that_later_hangs_are_still_reported`.

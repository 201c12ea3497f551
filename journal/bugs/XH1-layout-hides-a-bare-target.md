# XH1: Under cargo 1.100 a kept regression went untried in a green test

Status: fixed

**Found by** a comparison of seedbed with cargo's changes. It was reproduced with cargo 1.95's switch for the new layout, and not with 1.100 itself.

**How it showed.** A test target had lost its last scenario and still had kept regressions. `cargo test` passed.

**Cause.** A test looked for the other executables in its own directory, and took finding none for an answer. In the new layout each has a directory of its own.

**Fix.** The test has cargo compile that target, with the flags of its own command line, which is nothing to do after a whole `cargo test`. It does not ask if the user named single targets.
Searching the whole build directory was the other way. It would still read meaning from the names of files, and still pass when it found nothing.
The variables that cargo gives a test are withheld from that call, since some build scripts watch them.

**Test.** `a_kept_failure_whose_target_has_lost_its_last_scenario_is_red`, with real cargo in three layouts.

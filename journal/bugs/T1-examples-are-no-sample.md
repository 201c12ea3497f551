# T1. `compare` can miss a new bug that has few of an old group's runs

Status: limit

**Found by** a tester of the clients, and again by a reading of the manual.

**How it showed.** At first a new bug failed the 200 runs of a suite's second table, and a known one the 20 of its first. `compare` said `MORE`, and exited 0.
Later, two nights ran the same 400 seeds, a new bug took a group from 150 runs to 188, and `compare` exited 0.

**Cause.** It tried 20 examples, at first the lowest runs and then a sample. It demanded that a third of them miss on the old build, and did not use that those very seeds had passed there.

**Fix.** `report.json` has up to 1,000 examples of a group, chosen by a hash of the run, which two nights share. Beside the first 20, `compare` tries 40 whose runs lack the group in the other night.
A single example that fails only on the new build is a doubt, unless one also misses the other way. With fresh seeds each night, that is up to three times as many trials. An edit that only moves races gives 106 more often.

**What has no fix.** An edit that moves races makes examples miss in both directions, and a new bug's few misses look exactly like those. Only their number tells them apart, so some are always too few.
With fresh seeds the 60 examples are also a sample: they include a bug that has a twentieth of the group in 95 comparisons of 100.

**Test.** `compare::the_examples_of_a_group_are_a_sample_of_all_its_runs`, and in `comparison.rs`, `one_example_that_fails_only_on_the_new_build_is_no_pass` and `the_seeds_that_have_begun_to_fail_are_tried_however_large_their_group_is`.

# T1. `compare` can miss a new bug that has few of an old group's runs

Status: open

It is fixed for the seeds that both nights ran. The limit holds for fresh seeds only.

**Found by** a tester of the clients, and again by a reading of the manual.

**How it showed.** At first a new bug failed the 200 runs of a suite's second table, and a known one the 20 of its first. `compare` said `MORE`, and exited 0.
Later, two nights ran the same 400 seeds, a new bug took a group from 150 runs to 188, and `compare` exited 0. In 0.5.0 it still did if two seeds had begun to fail and twenty had stopped.

**Cause.** It tried a sample of the examples, and excused their misses on the old build by the misses the other way.

**Fix.** A run that both nights had, and that has a group only in the new one, gets no allowance. Each is tried on the old build, and the status is 106 unless all fail there.
A group that the old night lacked is sampled too, with no allowance. The first fix forgot that for fresh seeds, and a tester showed a night in which 7 of its 8 runs were a new bug (NB3).
It also tried those seeds with their timing moved, and a longer delay reached the old bug (NB7). They are now tried as they are. A sample's examples are still retimed, but must fail in their own words.
`report.json` lists up to 100,000 runs of a group, where it listed 1,000, and a list that was cut gives 106. The cost: with the same seeds, a harmless edit that moves races usually gives 106.

**What has no fix.** With fresh seeds, every example is of a seed that the old night never ran. Demanding that each fails on the old build would make every edit that moves a race inconclusive, and trying thousands
takes longer than the sweep. So 60 are tried, and `compare` prints the share of the group that a new bug could have unseen: 6.3% if none misses. Release 0.5.0's attempt, a larger sample, only moved that figure.
An example is also tried as it was shrunk, so a new bug's run that shrinks into the old bug counts as the old one (K22).

**Test.** `compare::two_seeds_that_have_begun_to_fail_are_no_pass_although_as_many_others_have_stopped`, and in `comparison/tests.rs`, the property
`on_shared_seeds_one_that_has_begun_to_fail_and_is_not_the_old_bug_is_no_pass` and `on_fresh_seeds_it_says_what_share_could_hide`.

What is left is expected to fail: `tests/open-bugs/remainders/compare-misses-a-new-bug.sh`.

**Left to try.** Use the results of `--against`, which executes every seed on the old build.

# WE4. Known groups are polished after the time of `--for` is up

Status: open

While examples were polished, the line of progress went on naming a seed and its virtual time. It now says what is happening.

It was also costly. For seeds 0 to 149 of the `discv5` crate with its list, the verdicts took 27 core-seconds and the command 180. Most went to two counted
examples, of 22 and 46 nodes, each of which got a whole budget and then half as much again.

A counted example now comes from its group's smallest run, and gets a third of a budget and a brief tidying. In 800 runs, the time outside the verdicts
[fell from 122 s to 38](../counting-known-failures.md#a-second-look-attempt-by-attempt), repeats included. Polishing can still go on after `--for`, since it can change the exit status, which must not depend on the clock.

## What is left

After `--for`, the groups that are not known are now polished for a tenth of that time, and a warning names those that were left. The night is red whatever becomes of them.
`a_night_of_a_given_length_does_not_wait_long_for_the_example_of_a_new_group` shows it, and was still running after 100 s without the fix. A short night's report may have larger examples for it.

The examples of known groups are still polished after the time is up, for at most a sixteenth of a budget each, or for as long as one of their attempts hangs.
That is the replay which can give 107, and it can begin only after the last verdict. Stopping it would give 106 to every night of a given length that has a known failure, so it was not built.

**Test.** Expected to fail: `tests/open-bugs/verdicts/polishing-after-the-time.sh`, which now has a known group.

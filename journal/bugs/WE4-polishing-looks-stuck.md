# WE4. Polishing goes on for minutes after `--for`

Status: open

While examples were polished, the line of progress went on naming a seed and its virtual time. It now says what is happening.

It was also costly. For seeds 0 to 149 of the `discv5` crate with its list, the verdicts took 27 core-seconds and the command 180. Most went to two counted
examples, of 22 and 46 nodes, each of which got a whole budget and then half as much again.

A counted example now comes from its group's smallest run, and gets a third of a budget and a brief tidying. In 800 runs, the time outside the verdicts
[fell from 122 s to 38](../counting-known-failures.md#a-second-look-attempt-by-attempt), repeats included. Polishing can still go on after `--for`, since it can change the exit status, which must not depend on the clock.

## What is left

Found in 0.4.0 by a reader of the project's journal of bugs and its manual.

- **Class:** Broken promise
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** No
- **Left to try:** Stop, and give 106
- **Evidence:** Read

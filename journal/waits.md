# Waits outside a sweep

## Problem

`benches/waits` showed two waits that were out of proportion to the run behind them. `log` took 1.8 s where a replay took 0.42 s, and a
storm that failed after 20 s had its artifact only after 62. We expected slow formatting in the first, and a costly search in the second.

Counting a profile's samples by process told otherwise. The storm had three processes of about 20 s each, and all the shrinker's
candidates together came to under half a second. Most of both waits was the same run, executed again to learn one small thing.

## What was executed twice

Processor seconds with one build of the reference node, on one core of a busy machine. Every output is byte for byte as it was.

| Wait | The extra execution | Now | Before | After |
| --- | --- | --- | --- | --- |
| A failing storm | The shrinker's survey of the failing nodes | The replay that confirms the failure takes the survey | 62 | 46 |
| `log` of a pass | To learn the nodes' names, which a trace does not store | It stops at time zero. A latecomer's first entry causes the whole one | 1.46 | 0.84 |
| `log` of a long failure | To regenerate the schedule | That execution gives the log too | 1.40 | 0.83 |
| `view` of a long failure | Likewise | Likewise | 0.99 | 0.49 |

The rows for `log` include writing each line into one buffer, where its parts used to be allocated one by one.

A survey calls `Prompter::stand_in`, which is the user's code. If that changed the log, the failure would now be `diverged`. We accept
this, since it takes `&self`, and a logged replay already runs `Debug` implementations on the same terms. Repeating the replay without the
survey after a mismatch would have given a real leak a second chance to hide.

Storing names in a trace would be simpler than finding them, but changes a released format and makes 40,000 traces larger for the few that are read.

## Smaller things

- A filter for the last entries made the build describe every entry and throw nearly all away. A trace knows its log's length, so
  the filter now names positions. `view` of a pass went from 0.48 to 0.34 s.
- Looking up each name of a run's coverage was 44% of a report. Walking both sorted maps together took a million runs from 1.91 to 1.27 s.

## What is left

A failure still costs its run and one replay, which is the promise that it reproduces. What `log` adds to a replay is spread over
encoding, decoding and formatting, with no part above 6% of the whole. `cargo test` waits for the compiler and the nodes, not for the harness.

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

## Rebuilds

A rebuild after one line seemed to have doubled since the baseline: from 0.87 to 1.61 s for the sample, and from 1.25 to 2.56 for the
reference node. We suspected generic code that lands in the user's crate, or the build script. For the sample it was neither: the
compiler took 0.20 s against 0.17, and this bench does not use the script that `init` adds.

Most of the gap was the measurement. The two columns were taken at different times, and the linker starts a thread for each core, so
the same rebuild costs more processor time on more cores. Side by side, as medians of five in processor seconds:

| Rebuild | Cores | Baseline | 70b540a | With line tables |
| --- | --- | --- | --- | --- |
| The sample | 2 | 0.73 (0.63–0.78) | 0.83 (0.78–0.86) | 0.62 (0.59–0.64) |
| | 8 | 1.03 (0.94–1.17) | 1.18 (1.11–1.22) | 0.84 (0.83–0.89) |
| The reference node | 2 | 1.05 (0.98–1.09) | 1.49 (1.37–1.53) | 1.25 (1.12–1.29) |
| | 8 | 1.44 (1.43–1.48) | 1.96 (1.94–2.06) | 1.71 (1.60–1.80) |

What is real has two causes.

- **Linking** is half of the sample's rebuild, and went from 0.41 to 0.50 s as the executable went from 63 to 79 MB. Only 2.5 MB of that
  is code. Nearly all the rest is debug information.
- **The reference node grew,** from 2,600 to 4,800 lines, and its scenarios from 220 to 730. Compiling the two went from 0.47 to 0.78 s.
  Much of the growth is what made its runs over ten times faster.

| Debug information of dependencies | The sample | The reference node |
| --- | --- | --- |
| Full | 79 MB, 0.98 s | 106 MB, 1.66 s |
| Line tables for seedbed's six crates | 47 MB, 0.82 s | 73 MB, 1.47 s |
| Line tables for all | 30 MB, 0.72 s | 49 MB, 1.45 s |

`init` now sets the last. It is one line, and the workspace's own code keeps its variables. A dependency's lines must stay, since
a `no-escape` failure may name one. The setting would have helped the baseline as well.

## Unoptimised seeds

A seed of the sample went from 0.84 to 1.19 ms, as medians of fifteen rounds of 2,000.

| Cause | ms | |
| --- | --- | --- |
| The queue cloned 4,096 empty lists for its buckets | 0.08 | Removed: a bucket now names a list from a pool |
| `guided` wakes every 50 ms, even with nothing to prompt | 0.10 | Kept. A scenario may allow prompts at any time, and resuming the ticks on exactly the same instants is delicate |
| The rest | 0.17 | Not divided further. The runs do more: 4.5 datagrams and 4.5 faults, where they had 2.8 and 1.1 |

A call graph put 38% on the queue's lists, but most of its stacks had failed to unwind. A seed now takes 1.12 ms. In the profile
that `init` sets it took 0.50 at the baseline, then 0.63, and now 0.54.

## What is left

A failure still costs its run and one replay, which is the promise that it reproduces. What `log` adds to a replay is spread over
encoding, decoding and formatting, with no part above 6% of the whole. `cargo test` waits for the compiler and the nodes, not for the harness.

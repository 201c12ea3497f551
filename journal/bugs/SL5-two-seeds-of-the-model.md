# SL5. The simulator and the model of scenarios disagree on two of 100,000 seeds

Status: open

**Found by** a developer, in the first run of the model's whole generator on 100,000 seeds. It disagreed on four.

| Seed | How it showed | Cause |
| --- | --- | --- |
| 66499, 80683 | A declared restart of no length replaced a strategy's outage, and its node booted at once | It came with [TQ8](TQ8-departure-is-skipped.md)'s fix. Such a restart now keeps its node down for 1 ms, like any other, and both seeds are a test |
| 91459 | Two commands had one moment while their nodes were down, and came in the other order | By reading, the model's mistake. The seed breaks that tie, and no entry shows how |
| 48151 | A tokio timer of 9.64 ms fired 2.26 ms late, where the manual allows 2 ms | Not traced. It may be the simulator's, and a search relies on that bound too |

**Fix.** None was tried for the last two, which were found at the very end of the work.

**Test.** `they_agree_on_rare_seeds_of_the_whole_generator` in `tests/scenario-model`. Expected to fail: `tests/open-bugs/searches/model-seeds.sh`.

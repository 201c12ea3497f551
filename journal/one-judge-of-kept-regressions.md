# One judge of kept regressions

**The problem.** Tests and suites each found, sorted and excused the files, and shared only the trial. The suite's reader had fewer rules, so three times a regression went untried and the night was green.
[DB4](bugs/DB4-renamed-target-drops-regressions.md) and [DB5](bugs/DB5-stale-regression-is-green.md) were the latest, and [DA3](bugs/DA3-wait-forgets-regressions.md) lost a result that had been found.

**Now** `Kept::survey` accounts for every file of the package, and `KeptTrial::judge` tries one, on its own kind of build if need be. In a suite each file is an objection until its trial has passed.

| Question | Options | Choice |
| --- | --- | --- |
| A regression of another kind of build | A note, as before. Or 106. Or compile that kind | Compile, as tests do. With 106 alone, every regression that `cargo test` found would keep the night red |
| A file of another test target | Compile that target to see that it has the scenario. Or trust that it exists | Compile it only if the suite's build has a scenario of that name, which may have moved. A suite never answered for other targets, and each would cost a compilation every night |
| How `wait` learns the results | It tries them again. Or a later request adds them to the sweep. Or the sweep is submitted with them | The last. `wait` may have no package, `verdicts` executes nothing, and a later request can be lost with its command. It delays the cluster by the trials |

None of the rejected options was built.

**What is still a note.** A suite whose package is nowhere near says that it tried no regression, and can be green. A build does not say whether its package has any, and an objection would turn
red every sweep of a build that was copied to a machine without the sources. A tolerance without `--against` is no objection either, since `compare` judges it.

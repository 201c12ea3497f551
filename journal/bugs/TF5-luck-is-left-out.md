# TF5. A bug that needs a random value still passes for fixed, in two ways

Status: fixed

**Found by** a tester of the fixes to verdicts and regressions. A lead added that a regression of 0.2.0 has no measurement at all.

**How it showed.** An edit draws one more number first. After `keep FILE --test NAME`, 2 of 3 regressions were green with the bug there. If
the scenario drew the value from `sim.dice`, 3 of 4 files passed `--adapt`.

**Cause.** `keep` compiled anew whenever a build was named, and then skipped M22's measurement in silence. No measurement was taken to mean that no luck is needed. `dice` ignored the salt.

**Fix.** `keep` measures on the build beside the file, or else on the named one if that has the failure. A file without a measurement gets up to 2,000 tries. Calling it stale
was rejected, since every regression of 0.2.0 would be red. Those tries are paid in every `cargo test`, and miss rarer values than about 1 in 300, as the manual says.

A second kind of salt changes the seed that the scenario sees, and so its dice and any generator that it seeds itself. It is measured apart. One salt for both would have made
a scenario that draws its whole shape look too rare to confirm, and would have lost the measurement of its nodes. These tries have every node and declared step, since another shape may rely on them.
The kind is in the salt's top bits, because builds refuse a request with a field that they do not know.

Many failures need nearly all that their scenario draws, so values of the scenario's that are too rare to measure cannot simply be stale. But the simulator sees dice being thrown. An attempt reports a digest of the draws
between each two waits, and such a schedule is stale only if those differ. That misses two draws that trade places, and a generator of the scenario's own, whose edits leave no trace, as [TF4](TF4-real-fix-stays-red.md) shows for nodes.

**Test.** `trials::a_failure_that_needs_very_rare_dice_confirms_a_fix_only_while_the_scenario_draws_the_same`,
`trials::luck_is_measured_whichever_build_keep_is_given_and_is_not_assumed_without_one`, and
`trials::a_failure_that_needs_one_of_the_scenarios_values_outlives_another_draw_but_not_its_fix`, which failed until the simulator had its part.

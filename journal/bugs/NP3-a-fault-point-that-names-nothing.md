# NP3. A scripted fault point that names nothing is green

Status: fixed

**Found by** a tester, a model. Class: wrong pass. It was in no release.

**How it showed.** A script switches on a point under a misspelt name, and passes. So does one that switches on a second point, which switches the first off. A strategy never reaches a point inside another's branch.

**Cause.** `Sim::impair` does not compare the name with the build's points, and `Impairments::begin` takes all points for one kind.

**Fix.** A scripted or declared point that the build lacks rejects the run, with the names that it has. Each point is a kind of its own, so [several can be on](../code-points.md#several-at-once).

**Test.** `a_scenarios_points_must_exist_and_are_on_together` and `a_strategy_reaches_a_point_inside_anothers_branch`.

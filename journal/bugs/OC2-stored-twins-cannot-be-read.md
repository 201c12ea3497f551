# OC2. After the upgrade, a sweep with `--against` that 0.6.0 saved cannot be read

Status: fixed

**Found by** a tester of the operator's tools, a model. Class: unreadable verdicts. It was in no release.

**How it showed.** If an edit had changed a drawn number, `verdicts` gave exit status 1 and no verdict: "invalid type: boolean `true`, expected a map".

**Cause.** A stored field, `Twins::drawn`, had been given another type under the same name. No sample had a value in it.

**Fix.** [The new comparison](../twin-runs-need-evidence.md) has a field of another name, and skips the old one.

**Test.** `a_twin_of_0_6_0_keeps_its_differences_and_is_not_whole`, on bytes that 0.6.0's code wrote.

**Cost.** Such a sweep has all its verdicts and shows its changes, but gives 106 where it gave 0, since 0.6.0 compared only a part of each run.

//! Which runs both sweeps had. One that has begun to fail is evidence by itself, and one of a fresh seed only as a sample.

use crate::record::{GroupRecord, SweepRecord, name_of_run};
use seedbed_format::Run;
use std::collections::HashSet;
use std::path::PathBuf;

/// The least number of examples at which any release has cut a group's list.
const EXAMPLES_UNCUT: usize = 1000;

/// The runs that both sweeps may have judged, by their names in a record.
pub(super) struct SharedRuns(HashSet<String>);

/// The runs of a sweep's plan, less some of those that had no time to start. Each series starts at its first seed.
fn runs_of(sweep: &SweepRecord) -> impl Iterator<Item = Run> {
    let plan = &sweep.subject.plan;
    let started = plan.len().saturating_sub(sweep.not_started) as usize;
    plan.series().flat_map(move |(runs, _)| runs.take(started)).filter_map(|number| plan.run(number))
}

impl SharedRuns {
    pub fn of(old: &SweepRecord, new: &SweepRecord) -> Self {
        let of_old = HashSet::<_>::from_iter(runs_of(old).map(|run| name_of_run(&run)));
        Self(runs_of(new).map(|run| name_of_run(&run)).filter(|run| of_old.contains(run)).collect())
    }

    /// The examples of a group whose runs are not recorded to have had it `before`.
    pub fn newly_failing<'a>(
        &self,
        after: &'a GroupRecord,
        before: Option<&GroupRecord>,
    ) -> Vec<&'a PathBuf> {
        let failed = HashSet::<_>::from_iter(before.iter().flat_map(|group| &group.example_runs));
        let examples = after.examples.iter().zip(&after.example_runs);
        examples
            .filter(|(_, run)| self.0.contains(*run) && !failed.contains(run))
            .map(|(file, _)| file)
            .collect()
    }

    /// How many runs of a group may be newly failing too, although its record does not name them.
    pub fn unnamed(&self, group: &GroupRecord) -> u64 {
        let named = group.example_runs.len();
        let is_cut = !self.0.is_empty() && (named == 0 || named >= EXAMPLES_UNCUT);
        if is_cut { group.runs.values().sum::<u64>().saturating_sub(named as u64) } else { 0 }
    }

    /// Whether a group has a run that the old sweep did not.
    pub fn has_fresh(&self, group: &GroupRecord) -> bool {
        self.0.is_empty() || group.example_runs.iter().any(|run| !self.0.contains(run))
    }
}

//! What a tally is told about each run.

use seedbed_format::{Plan, Run, Verdict};
use std::collections::BTreeMap;
use std::path::Path;

/// A verdict and the run that it belongs to.
#[derive(Clone, Copy, Debug)]
pub struct Saved<'a> {
    /// The run's place in the suite, from 0.
    pub number: u64,
    /// The run.
    pub run: &'a Run,
    /// Its verdict.
    pub verdict: &'a Verdict,
    /// Where its artifact is on this machine, if it has one here.
    pub artifact: Option<&'a Path>,
}

impl Saved<'_> {
    /// What `plan` sets for the run, as it is written. A range is one setting.
    pub(crate) fn settings(&self, plan: &Plan) -> Option<BTreeMap<String, String>> {
        // Runs that go on for a given time may outnumber their plan, and continue its last series.
        let (_, series) = plan.series_of(self.number.min(plan.len().saturating_sub(1)))?;
        Some(series.settings.iter().map(|(name, set)| (name.clone(), set.to_string())).collect())
    }
}

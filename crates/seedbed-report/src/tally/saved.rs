//! What a tally is told about each run, and what it asks to have polished.

use seedbed_format::{GroupId, Plan, Run, Verdict};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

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

/// A failure that is to be polished.
#[derive(Clone, Debug)]
pub struct GroupExample {
    /// The group.
    pub group: GroupId,
    /// Whether the list of known failures covers it.
    pub is_known: bool,
    /// Whether the reports lead with it, since it is neither known nor folded beneath the others.
    pub is_leading: bool,
    /// Whether it is its group's smallest, which the reports show.
    pub is_smallest: bool,
    /// Whether its run left it among more than a few nodes, so that polishing may take long.
    pub is_large: bool,
    /// The number of the example's run.
    pub number: u64,
    /// Which of that run's failures it is, from 0.
    pub index: usize,
    /// The file that has it as its first failure, if there is one on this machine.
    pub file: Option<PathBuf>,
}

impl GroupExample {
    /// Whether it gets every pass. A folded one is read too, once it is small.
    pub fn deserves_every_pass(&self) -> bool {
        self.is_leading || self.is_large && !self.is_known
    }
}

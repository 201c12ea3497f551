//! What a list of known failures changes in a tally.

use super::groups::FailureGroup;
use super::saved::Saved;
use super::state::Tally;
use seedbed_format::{GroupId, KnownFailure, KnownFailures};
use std::collections::BTreeSet;

/// A list of known failures, and which of its entries the runs have matched.
#[derive(Debug, Default)]
pub(crate) struct Known {
    pub list: KnownFailures,
    /// Positions in the list.
    matched: BTreeSet<usize>,
}

impl Known {
    pub fn add(&mut self, Saved { run, verdict, .. }: Saved<'_>) {
        for failure in &verdict.failures {
            self.matched.extend(self.list.entries_for(&run.scenario, failure).map(|(at, _)| at));
        }
    }
}

impl Tally {
    /// Keeps the failures that `list` names from making the status red. They are still counted and shown.
    #[must_use]
    pub fn with_known(self, list: KnownFailures) -> Self {
        Self { known: Known { list, ..Known::default() }, ..self }
    }

    /// The entries of the list that no run has matched. It is empty while a run is pending, since that run may match.
    pub fn unmatched_known(&self) -> Vec<&KnownFailure> {
        let Known { list, matched, .. } = &self.known;
        let unmatched =
            list.0.iter().enumerate().filter(|(at, _)| self.pending() == 0 && !matched.contains(at));
        let unjudged = self.unjudged();
        let is_of_sometimes = |entry: &KnownFailure| {
            unjudged.iter().any(|(scenario, name)| entry.covers(scenario, GroupId::of_sometimes(name)))
        };
        unmatched.map(|(_, entry)| entry).filter(|entry| !is_of_sometimes(entry)).collect()
    }

    /// The entry that excuses a `sometimes` that never held.
    pub(crate) fn known_sometimes(&self, scenario: &str, name: &str) -> Option<&KnownFailure> {
        self.known.list.find(scenario, GroupId::of_sometimes(name))
    }

    /// How many runs had known failures only, and were not cut short.
    pub fn known_runs(&self) -> u64 {
        self.scenarios.values().map(|scenario| scenario.known_runs).sum()
    }

    /// How many runs had known failures only, but were not judged to their end.
    pub fn cut_short_runs(&self) -> u64 {
        self.scenarios.values().map(|scenario| scenario.cut_short_runs).sum()
    }

    /// The scenario and name of each window that a known failure left open, and in how many runs it did.
    pub fn open_windows(&self) -> Vec<(&str, &str, u64)> {
        let of_scenario = self.scenarios.iter().flat_map(|(scenario, of)| {
            of.open_windows.iter().map(move |(name, &runs)| (scenario.as_str(), name.as_str(), runs))
        });
        of_scenario.collect()
    }

    /// The groups that are not known, and those that are.
    pub(crate) fn new_and_known_groups(&self) -> (Vec<&FailureGroup>, Vec<&FailureGroup>) {
        self.groups.sorted().into_iter().partition(|group| group.known.is_none())
    }
}

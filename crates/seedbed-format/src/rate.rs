//! What a later build needs to confirm a fix: how often the failure's own build had it, or a user's word.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::exposure::Exposure;
use crate::group::GroupId;
use crate::provenance::CompilerFlags;

/// How often fresh runs had a failure, on a build that has its bug.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate {
    /// How many had it.
    pub failures: u32,
    /// How many there were.
    pub runs: u32,
    /// For each other failure that may have kept a run from it, how many had that one in its place.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub hiders: BTreeMap<GroupId, u32>,
    /// The checks, rules and `sometimes` that had occasion to judge in every failing run, and in how many runs each had.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub judged: BTreeMap<String, u32>,
    /// The kinds of event and of datagram that came with the failure, and are no failure by themselves.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub outputs: BTreeSet<String>,
}

/// Measuring ends after this many failures.
const FAILURES_WANTED: u32 = 5;

impl Rate {
    /// Whether measuring can end.
    pub fn is_enough(&self) -> bool {
        self.failures >= FAILURES_WANTED
    }

    /// How many runs a fix must pass. There is no such number if the failure was seen fewer than three times.
    ///
    /// The true rate is unknown. But if it is unchanged, then each of the first `k` failures among all the runs of both
    /// builds falls to the old one with a chance of `1 / (1 + margin)`. The margin is at least 3, and brings the chance
    /// that all of them do down to 1 in 1,000.
    pub fn runs_due(&self) -> Option<u32> {
        let margin = match self.failures {
            0..=2 => return None,
            3 => 9,
            4 => 5,
            _ => 3,
        };
        Some(self.runs.saturating_mul(margin))
    }
}

/// A user's word that some build has fixed a failure, although its schedule was stale there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// How much the scenario tested on that build.
    pub exposure: Exposure,
    /// How many decisions found no event.
    pub unmatched: u32,
    /// The failures that fresh runs had in its place. Until that is recorded, any is accepted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hiders: Option<BTreeSet<GroupId>>,
    /// What fresh runs lacked of [`Rate::judged`] and [`Rate::outputs`]. It is recorded with the hiders.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lacking: BTreeSet<String>,
    /// The flags of each build that has been accepted.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub flags: BTreeSet<CompilerFlags>,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The exact chance that a bug of this rate is measured up to its `failures`th failure, and then passes the due runs.
    fn chance_of_a_false_pass(rate: f64, failures: u32) -> f64 {
        let (mut exactly, mut total) = (rate.powi(failures as i32), 0.0);
        for runs in failures..100_000 {
            let due = Rate { failures, runs, ..Rate::default() }.runs_due().unwrap();
            total += exactly * (1.0 - rate).powi(due as i32);
            exactly *= (1.0 - rate) * f64::from(runs) / f64::from(runs + 1 - failures);
        }
        total
    }

    #[test]
    fn a_bug_that_every_search_found_needs_as_many_passes_as_any_other() {
        for runs in 3..20 {
            assert!(Rate { failures: runs, runs, ..Rate::default() }.runs_due() >= Some(15));
        }
    }

    #[test]
    fn a_bug_whose_rate_is_unchanged_passes_at_most_once_in_a_thousand_times() {
        for rate in (20..100).map(|percent| f64::from(percent) / 100.0).chain([0.05, 0.001]) {
            for failures in [3, 4, 5, 20] {
                assert!(chance_of_a_false_pass(rate, failures) <= 0.001, "{rate}, {failures}");
            }
        }
        assert!(chance_of_a_false_pass(0.001, 5) > 0.0009);
        assert_eq!(Rate { failures: 2, runs: 2, ..Rate::default() }.runs_due(), None);
    }
}
